# One truck's stalled events delayed the others' retries

**Found by** an independent test of the connectors, `connectors/stalled_truck_blocks_other_retries.py`.

**How it showed.** After one 503, an event waited over four timeouts.

**Cause.** See [stalled_truck_stops_all_exports](stalled_truck_stops_all_exports.md).

**Test.** `EventTest.StalledEventsDelayNeitherTheEventsNorTheRetriesOfAnotherTruck`.
