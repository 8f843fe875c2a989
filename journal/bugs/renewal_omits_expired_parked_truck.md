# `fleet renew` did not name a forgotten truck that had expired

**Found by:** independent test of fleet control

**How it showed:** fleet/renewal_omits_expired_parked_truck.py. The command exited 0 for a parked truck whose installed
certificate had expired.

**Cause:** Servers forget a truck after 90 days. Without its presented serial, the command checked the expiry of the
undelivered renewal.

**Fix:** A truck that no server remembers is named if the first certificate of its key has expired. Its renewal is still
delivered.

**Cost:** A forgotten truck that did install a renewal is named too, until its next contact.

**Test:** `test_renewal_names_a_forgotten_truck_whose_certificate_has_expired` in tests/test_fleet_clocks.py.
