# A queued copy removed the backup of a waiting log, and was then deleted

**Found by:** independent test of the agent

**How it showed:** During an outage, logrotate rotated a log with an updated header twice (`copytruncate`, `rotate 1`). The whole first
generation was lost. With the link up, so it was if `postrotate` moved the copy away. A regression of a59a53a1.

**Cause:** To avoid [a duplicate](zeros_publish_needless_backup.md), the agent removed the backup once a copy with its bytes was queued, not
saved. That copy is an ordinary file without the log's record, so its deletion makes no backup.

**Fix:** That part of a59a53a1 is reverted: a waiting log publishes its backup whether or not it has a copy.

**Cost:** Such a log is uploaded twice at each `copytruncate` with its copy in the spool.

**Test:** `UnsentBackupsTest.WaitingLogPublishesItsBackupDespiteACopyInTheSpool`. It failed before the revert, with the copy listed as queued;
the revert removed that list.
