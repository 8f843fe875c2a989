# An old listing replaced one from a fast server clock

**Found by:** independent test of the fixes to fleet control

**How it showed:** fleet/fast_server_clock_restores_old_listing.py. After a stopped replica returned, two of three servers
showed the earlier listing.

**Cause:** [An earlier fix](fast_server_clock_freezes_status.md) caused it: a listing dated far ahead ranked below every
other, however old.

**Fix:** A replica that receives such a listing from the truck's server dates it by its own clock.

**Rejected and remaining:** If both other replicas miss that listing, theirs still ranks higher; the answer shows its time.

**Cost:** None.

**Test:** `test_old_listing_does_not_replace_one_from_a_fast_clock` in tests/test_fleet_clocks.py.
