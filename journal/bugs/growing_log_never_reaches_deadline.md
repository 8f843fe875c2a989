# A growing log never reached a deadline longer than the uptime

**Found by:** code review

**How it showed:** By reading, and then in a unit test.

**Cause:** Each start computed the deadline from the log's last write.

**Fix:** It counts from the first modification time that the record stores.

**Cost:** None.

**Test:** `FollowTest.GrowingLogReachesItsDeadlineAcrossARestart`.
