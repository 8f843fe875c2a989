# A peer's export records exhausted the reserve before the first eviction

**Found by.** Independent test of the core (`core/export_backlog_exhausts_reserve.py`).

**How it showed.** A full replica saw its archive's mount a little later than its peers. It evicted none of 3,000 exported files, and stayed unready.

**Cause.** It journaled all of its peers' export records, which had no limit, and then had no space to record an eviction.

**Fix.** Export records leave 5% of the reserve. The replica evicts the versions that it has recorded, which frees space for the others.
[The related bug](webhook_backlog_exhausts_reserve.md) has the rule and the cost.

**Test.** `FullClusterTest.EventsExportsAndProcessedMarksLeaveTheReserveForARemoval`.
