# A fast server clock hid a truck's later reports

**Found by:** independent test of fleet control

**How it showed:** Seen once; fleet/fast_server_clock_freezes_status.py did not reproduce it. A unit test does: one server
holds a report dated two hours ahead, and another a later one.

**Cause:** A server's own table ignored such a report, but the merge of several servers' pages took the highest time.
Listings had the same mistake.

**Fix:** One merge function has the rule for both: a contact over an hour ahead yields to any other. Pages carry their
server's time, and the median decides, so the fast server answers correctly too.

**Cost:** One appended field.

**Test:** `AReportFromTheFutureAtAnotherServerHidesNoLaterOne` in src/server/service/fleet_view_test.cc. The median and the
listings have no test.
