# The backup of a truncated expendable log displaced newer files

**Found by:** code review

**How it showed:** Below `min_free_space`, the agent kept `incomplete-debug.log.0-4-7.truncated`, although the rule of `debug.log` was
expendable, and deleted a newer expendable file instead.

**Cause:** `SpaceReclaimer` also requires an expendable rule for a file's path, and the log's pattern does not match the backup's name.

**Fix:** The log's name stands for the path of such a backup.

**Rejected:** Withdrawing the backup of a log that is not expendable. It is the only copy of bytes whose rule protects them, so
`min_free_space` must delete expendable files first, as it does for the log itself.

**Cost:** The backup of an expendable log can be deleted unsaved. That is reported like any other such deletion.

**Test:** `SpaceTest.BackupOfATruncatedLogIsExpendableOnlyIfItsLogIs`, which fails without the fix.
