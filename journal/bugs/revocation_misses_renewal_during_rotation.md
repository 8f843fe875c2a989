# A revocation missed a renewal by the previous authority

**Found by:** independent test of fleet control

**How it showed:** fleet/revocation_misses_renewal_during_rotation.py. `revoke --dir ca-2` succeeded, and a truck that `ca`
had renewed meanwhile still uploaded.

**Cause:** `init --previous` copies certificates and revocations once, and the previous directory went on issuing and
revoking.

**Fix:** `init --previous` writes a file `successor` into the previous directory, under its lock. Every command but `list`
then fails there and names the successor.

**Rejected and remaining:** Forwarding each change to the successor would need both directories on one host. A rotation that
0.2.0 began, or a copy of the directory, has no such file; `fleet renew` then names each truck whose certificate the
directory lacks.

**Cost:** The previous directory must be writable for step 1. During a rotation, a truck without the new `ca.pem` cannot be
renewed over the air; `fleet renew` names it.

**Test:** `test_replaced_authority_changes_nothing_that_its_successor_would_miss` in tests/test_certificate_authority.py.
