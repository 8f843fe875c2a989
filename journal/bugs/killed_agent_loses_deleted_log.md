# A killed agent loses the unsent bytes of a deleted log (open)

**Found by.** Code review (RT2).

**How it showed.** A followed log of 1 MB was deleted while 900 kB were unsent. After SIGKILL, its upload stayed partial.

**Cause.** Only the agent's descriptor holds a deleted file.

**Partial fix.** [Reloads and clean stops](reload_loses_rotated_log.md) already kept the bytes, but a log that was deleted during an
outage stayed at risk for all of it. `LogBackups` now copies it within about 2 s, and extends the copy while a writer goes on. The
copy has a quarantine name, so the first scan of the next process restores it before any record is retired. Its name holds the
record's number, so it continues that record, under the log's name and rule, even if no byte had been sent. A backup that lacks sent
bytes is saved under its own name.

**Rejected.**

- A hidden hard link, made while the log has a name. Tried by hand: logrotate 3.21 then skips the log ("has multiple (2) hard
  links"), and gzip, xz and bzip2 refuse it. Every followed log would stop rotating.
- Uploading from the copy and closing the descriptor would halve the space, but loses the lines of a writer that has the log open.
- A continuous copy of each log doubles all writes to flash, and still misses the bytes since the last poll.
- A second process that holds the descriptors does not survive a power loss.

**Why the rest stays open.** Linux cannot give a deleted file a name again. A kill between the deletion and the end of the first
copy, or on a disk without space for it, still loses the unsent bytes.

**Cost.** A deleted log with unsent bytes is written once more, and takes twice its space until it is saved. A kill between its
completion and the backup's removal saves it twice.

**Test.** `test_deleted_log_has_a_backup_until_it_is_saved` and `LogBackupsTest`. The rest:
`tests/known_issues/agent/killed_agent_loses_deleted_log.py`.
