# Zeros in a log published a needless backup (open for some copies)

**Found by:** independent test of the agent

**How it showed:** In three ways, all regressions of [99762548](waiting_log_discards_backup.md):

1. After `copytruncate` with the copy in the spool, 3 or 4 of 12 logs without `O_APPEND` uploaded their backlog twice.
2. A log with an updated header did so at each rotation.
3. An SQLite database with `secure_delete` uploaded an outdated copy of itself at each `delete`.

**Cause:** Any zeros at the end of a backup counted as a truncation without a copy. The check could precede the poll that leaves the record
to the copy (1), never looked for a copy (2), and accepted written zeros (3).

**Fix:** Zeros count only if the log has waited after a rewrite, or the backup is from an earlier run; any other log loses its record at the
next poll. From 64 KiB of compared bytes on, the log must also have a hole, except on FAT. Such a backup is dropped if a queued file whose path
extends the log's name has its last bytes, and is neither expendable nor on request.

**Rejected:** Delaying the check by one update. A log whose wait has ended could commit its zeros meanwhile, which removes the backup.

**Why the rest stays open:** The copy of a waiting log has no record that ties it to the log. If it is compressed, named like `engine.1.log`,
in another directory or not in the queue at that moment, nothing proves that its bytes will be saved, and a duplicate is safer than a loss.
Written zeros still publish a backup below 128 KiB, or on FAT.

**Cost:** On other file systems without holes, a truncation that a large waiting log hides no longer publishes its backup.

**Test:** `UnsentBackupsTest.LogThatNeverWaitedKeepsItsBackupUntilItLosesItsRecord`, `QueuedCopyReplacesTheBackupOfAWaitingLogOnlyIfItHasTheBytes`
and `LargeLogPublishesItsBackupForAHoleButNotForWrittenZeros` fail without the fix. `tests/known_issues/agent/header_log_with_copy_is_uploaded_twice.py`
is an expected failure.
