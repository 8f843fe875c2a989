# A renewal by the previous authority undid a rotation

**Found by:** independent test of fleet control

**How it showed:** fleet/renewal_undoes_rotation.py. `fleet renew --dir ca` replaced a certificate from `ca-2`, and step 5
locked the truck out.

**Cause:** A presented serial that the directory did not know was treated as the oldest certificate of the newest key.

**Fix:** Such a truck is skipped and named. The previous directory also [refuses
renewals](revocation_misses_renewal_during_rotation.md).

**Cost:** A directory restored from an old backup names the trucks that were renewed since.

**Test:** `test_old_copy_of_the_authority_does_not_undo_a_rotation` in tests/test_certificate_authority.py.
