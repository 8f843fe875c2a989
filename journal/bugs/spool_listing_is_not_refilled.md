# A replaced server never received spool listings

**Found by:** independent test of the operator's tools

**How it showed:** operations/spool_listing_is_not_refilled.py. After a rolling replacement, `list --on-truck` of an offline
truck exited 3.

**Cause:** A listing was sent to the replicas once. Neither a replacement nor a handoff copied it.

**Fix:** The [refill of the reports](replacement_forgets_silent_trucks.md) also asks each peer for each truck's listing, four
at a time, and stores one that is newer.

**Cost:** One query per truck and peer after each start and change of the map. One appended field, the time of the known
listing; a 0.2.0 peer ignores it and sends the whole listing.

**Test:** `test_rolling_replacement_keeps_the_listing_of_an_offline_truck` in tests/test_fleet_replicas.py.
