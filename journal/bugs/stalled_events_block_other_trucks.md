# One truck's stalled events took every slot

**Found by** an independent test of the connectors, `connectors/stalled_events_block_other_trucks.py`.

**How it showed.** Another truck's event waited for 60 s.

**Cause.** See [stalled_truck_stops_all_exports](stalled_truck_stops_all_exports.md).

**Test.** `EventTest.StalledEventsDelayNeitherTheEventsNorTheRetriesOfAnotherTruck`.
