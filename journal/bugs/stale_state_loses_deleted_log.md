# A superseded record closed the only descriptor of a deleted log

**Found by:** independent test of the agent

**How it showed:** agent/stale_state_loses_deleted_log.py. 900 kB were lost without a message.

**Cause:** A superseded log without an ordinal ended its transfer, and relied on the next observation of its path.

**Fix:** A log that has left the spool takes a new record under its last path, or under its name with `.deleted`, and keeps its
descriptor.

**Rejected and remaining:** The first fix used the suffix `.1`, and did not wait for a scan. The simulation (cluster seed 731)
then saved a log that had only been moved under a name that it never had. A log that still has a link now waits up to 5
minutes for its path (`FollowTest.OvertakenLogThatWasMovedUnnoticedTakesItsPresentPath`).

**Cost:** None.

**Test:** `FollowTest.DeletedLogThatWasOvertakenSurvivesAReload`.
