# A fast server clock hid the reports of that server's trucks

**Found by:** independent test of the fixes to fleet control

**How it showed:** fleet/fast_server_clock_hides_its_trucks_reports.py. `fleet status` kept showing the report from before
the clock's step.

**Cause:** [The previous fix](fast_server_clock_freezes_status.md) caused it: a report dated far ahead yielded to any other,
although only the fast server has its trucks' current ones.

**Fix:** Before the merge, that server's offset from the median time is subtracted from its times that lie in the future.

**Cost:** Such reports are ordered only to within a few seconds.

**Test:** `AReportAtAServerWhoseClockIsStillAheadIsOrderedByItsTrueTime` in src/server/service/fleet_view_test.cc.
