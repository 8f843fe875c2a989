# `fleet renew` did not name a truck without the new authority

**Found by:** independent test of fleet control

**How it showed:** fleet/renewal_omits_truck_without_new_authority.py. The command exited 0, and step 4 of the rotation
locked the truck out.

**Cause:** A certificate that was not due returned before its issuer was checked.

**Fix:** Every check precedes the question whether the certificate is due.

**Cost:** None.

**Test:** `test_renewal_names_a_truck_that_lacks_the_new_authority` in tests/test_certificate_authority.py.
