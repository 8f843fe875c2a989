# A brief error closed the only descriptor of a deleted log

**Found by:** independent test of the agent

**How it showed:** agent/descriptor_shortage_loses_deleted_log.py. After 2 s of `EMFILE`, 900 kB were lost.

**Cause:** Every failed inspection or read ended the transfer, and returned a path to the backlog.

**Fix:** A log backs off with its descriptor open: for 16 attempts if it has left the spool, and otherwise for 3, after which
it is opened again in case the descriptor is stale.

**Cost:** None.

**Test:** `FollowTest.DeletedLogSurvivesAReadError`, `LogThatIsDeletedDuringABackoffIsSaved`.
