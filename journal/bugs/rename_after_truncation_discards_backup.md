# A rename or deletion just after a truncation discarded the backup

**Found by:** independent test of the agent

**How it showed:** During an outage, a `postrotate` script renamed or deleted a log within 500 ms of `copytruncate`. The agent deleted the
complete backup of its unsent bytes, without a message.

**Cause:** A rotated log keeps its record through a change of its content, so no record was lost. `UnsentBackups` removed the backup of every
rotated log, on the assumption that the log still had the bytes. A log that was waiting after a rewrite keeps its record too.

**Fix:** The backup of a rotated log stays until the log is open and has been compared with it. It is published if the log is shorter,
or differs in the middle of the backup. A log at its name publishes its backup when it becomes shorter under the same record.

**Rejected:** Comparing the last bytes, as an extension does, would publish the backup of every preallocated log at its rotation.

**Cost:** A copy that lacks the last bytes of the backup continues the upload, and the backup is uploaded too.

**Test:** `LogThatIsTruncatedAndRotatedPublishesItsBackup`, `LogThatRegrowsAndIsRotatedPublishesItsBackup` and
`LogThatShrinksUnderItsRecordPublishesItsBackup` of `UnsentBackupsTest`, which fail without the fix.
