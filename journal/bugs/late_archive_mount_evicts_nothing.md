# A replica that started before its archive mount kept its copies

**Found by.** Independent test of the core. A regression since 0.2.0.

**How it showed.** After the mount, the replica kept every copy that its peers had exported meanwhile, and reported no backlog.

**Cause.** Without an external target, the planner marked such records as processed. The scrub requeues them when eviction becomes
possible, but only if it has run while it was not, and it no longer runs on an empty mount point.

**Fix.** While the scrub cannot run, those evictions stay in the paused export queue.

**Failed attempt.** The first test passed without the fix: on a first replica, the export is queued before a peer's record arrives.

**Cost.** None.

**Test.** `LateMountTest.EvictsWhatAnotherReplicaExportedBeforeTheMount`.
