# A revoked key stayed valid under another name

**Found by:** independent test of the fixes to fleet control

**How it showed:** fleet/renewal_certifies_key_revoked_under_other_name.py. A unit that had been enrolled under two names
kept uploading, and was renewed, after one was revoked.

**Cause:** `revoke --name`, `renew` and `fleet renew` read the certificates of one name. The [first
fix](enrolment_certifies_revoked_key.md) covered all names only in `sign`.

**Fix:** `revoke` covers every certificate of the selected keys, as `--serial` did, and prints each. All renewals check the
keys that are revoked under any name.

**Cost:** `revoke --name` reads every certificate. Revoking a renamed truck's former name now revokes the truck, unless it
got a new key.

**Test:** `test_revocation_covers_the_key_under_its_other_names` in tests/test_certificate_authority.py.
