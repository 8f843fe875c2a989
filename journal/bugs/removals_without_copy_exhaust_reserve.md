# Tombstones that freed nothing exhausted the reserve

**Found by** an independent test of the core, `core/removals_without_copy_exhaust_reserve.py`:
a full server became read-only, and kept a file that was removed later.

**Cause.** Every tombstone could use the whole reserve, also for a version without a copy on that disk.

**Fix.** Such tombstones leave 25% of the reserve. The other two replicas commit them, and the full one merges them once it has space.
[The related bug](full_cluster_refuses_removal_after_restart.md) has the detail, the cost and the remaining limits.

**Test.** `FullClusterTest.FencesAndTombstonesWithoutACopyLeaveTheReserveForARemoval`.
