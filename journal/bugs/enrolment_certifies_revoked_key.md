# Enrolment certified a revoked key

**Found by:** independent test of fleet control

**How it showed:** fleet/enrolment_certifies_revoked_key.py. `enrol` reuses `key.pem`, so enrolling a revoked truck again
made the copied key valid.

**Cause:** `sign_request` did not look at revoked keys, unlike `renew`.

**Fix:** `sign` refuses a key that has a revoked certificate under any name. `renew` and `fleet renew` refuse such a key too,
which covers those that 0.2.0 certified again. `issue`, `renew` and `sign` now hold a shared lock on the directory, so a
concurrent revocation cannot miss their certificate; that race has no test.

**Rejected and remaining:** `enrol` cannot replace the key by itself, since a truck need not have `crl.pem`.

**Cost:** Once anything is revoked, `sign` lists `issued/` and parses the revoked certificates.

**Test:** `test_revoked_key_is_not_enrolled_again` in tests/test_certificate_authority.py.
