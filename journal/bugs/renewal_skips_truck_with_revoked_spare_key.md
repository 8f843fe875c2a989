# `fleet renew` skipped a truck whose spare key was revoked

**Found by:** independent test of fleet control

**How it showed:** fleet/renewal_skips_truck_with_revoked_spare_key.py. An expiring truck was neither renewed nor named.

**Cause:** A revoked newest certificate counted as a revoked truck. `credentials renew` had the same mistake.

**Fix:** Both select the newest certificate that is not revoked.

**Cost:** None.

**Test:** `test_revoked_spare_key_does_not_prevent_a_renewal` in tests/test_certificate_authority.py.
