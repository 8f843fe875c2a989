# The truncation of a log with an updated header discarded its backup

**Found by:** independent test of the agent

**How it showed:** During an outage, `copytruncate` emptied a log whose writer updates a header, and thus lacks `O_APPEND`. The backup of
200 kB was replaced without a message. ddf9affa hid the bug until [its correction](updated_log_is_uploaded_repeatedly.md).

**Cause:** The log regained its size and its header before the next poll, and kept its record. Only a shorter log published its backup.

**Fix:** A log at its name also publishes its backup if the second half of that, or its last 64 KiB, has become zeros in the log.
That [can publish a needless backup](zeros_publish_needless_backup.md), so it applies only to a log that has waited, or to a backup of an earlier run.

**Rejected:** Publishing on any difference would upload a database again every few seconds.

**Cost:** One read of up to 64 KiB a second for each log with a backup.

**Test:** `UnsentBackupsTest.LogThatBecomesZerosUnderItsRecordPublishesItsBackupOnce`, which fails without the fix, and
`LogThatIsUpdatedInPlaceUnderItsRecordAddsNoFile`.
