# A superseded record closed the only descriptor of a deleted log

**Found by:** independent test of the agent

**How it showed:** agent/stale_state_loses_deleted_log.py. 900 kB were lost without a message.

**Cause:** A superseded log without an ordinal ended its transfer, and relied on the next observation of its path.

**Fix:** A log that has left the spool takes a new record under its last path, or under its name with `.1`, and keeps its
descriptor.

**Cost:** None.

**Test:** `FollowTest.DeletedLogThatWasOvertakenSurvivesAReload`.
