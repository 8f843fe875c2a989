# Backups of truncated logs fill the spool

**Found by:** independent test of the agent

**How it showed:** During an outage, with `state_dir` on another file system, each `copytruncate` added a `.truncated` file to the spool.
The agent deleted an unsaved expendable file, and the logger then got `ENOSPC`.

**Cause:** A regression of [the backups of unsent bytes](copytruncate_without_copy.md) (a562c37). `publish_backup` assumed that the truncation
had freed enough space. The log grows again, and a sparse log frees less than its size.

**Fix:** A backup enters the spool, at the truncation or at a start, only if the margin above `min_free_space` remains after the log's growth.

**Cost:** Without that space, the backup waits in `state_dir` [until there is enough](overflow_copy_discards_backup.md); on a shared file system it is discarded with an error.
A published backup is an ordinary file of the spool, and [expendable only if its log is](truncated_backup_displaces_expendable_file.md).

**Test:** `PublicationKeepsTheMinimumOfFreeSpace` and `StartRestoresABackupOnlyAboveTheMinimumOfFreeSpace` of `UnsentBackupsTest`.
