# A killed agent loses the unsent bytes of a deleted log

**Found by.** Code review (RT2).

**How it showed.** A followed log of 1 MB was deleted while 900 kB were unsent. After SIGKILL, its upload stayed partial.

**Cause.** Only the agent's descriptor holds a deleted file.

**Partial fix.** [Reloads and clean stops](reload_loses_rotated_log.md) already kept the bytes, but a log that was deleted during an
outage stayed at risk for all of it. `LogBackups` now copies it within about 2 s, and extends the copy while a writer goes on. The
copy has a quarantine name, so the first scan of the next process restores it before any record is retired. Its name holds the
record's number, so it continues that record, under the log's name and rule, even if no byte had been sent. A backup that lacks sent
bytes is saved under its own name.

**Fix for the packaged service.** Within a second of opening a log, the agent puts its descriptor into systemd's file descriptor store,
with the name and record of the log. After a kill or a crash, the next process inherits both, and finishes the backups as a clean stop
would have, before its first scan. That also covers a deletion between the two processes. A descriptor leaves the store when the
agent closes it, so that `min_free_space` sees the freed blocks. Resuming the upload from the inherited descriptor would save the copy,
but a log that was saved just before the kill would then become the latest version. So [only a log with an incomplete record](restart_completes_open_deleted_log.md)
is resumed, and only if it has a writer or no backup.

**Rejected.**

- A hidden hard link, made while the log has a name. Tried by hand: logrotate 3.21 then skips the log ("has multiple (2) hard
  links"), and gzip, xz and bzip2 refuse it. Every followed log would stop rotating.
- Uploading from the copy and closing the descriptor would halve the space, but loses the lines of a writer that has the log open.
- A continuous copy of each log doubles all writes to flash, and still misses the bytes since the last poll.
- A second process of the agent would duplicate the store, and dies with the agent's container or process group.

**Not tried.** A deletion removes the log's [backup of unsent bytes](copytruncate_without_copy.md) about a second before the full copy
exists. Keeping it would narrow the loss during an outage, but on a shared disk it can take the space that the full copy needs.

**Why the rest stayed open in 0.2.** Linux cannot give a deleted file a name again. A power loss, or a kill without systemd, between the
deletion and the end of the first copy still loses the unsent bytes. So does one on a disk without space for the copy. Only a link or
a copy that precedes the deletion could prevent that, and both are rejected above.

**Cost.** A deleted log with unsent bytes is written once more, and takes twice its space until it is saved. A kill between its
completion and the backup's removal saves it twice. systemd holds two descriptors for each followed log, and a start after
a kill waits up to 20 s for the backups.

**Closed by [captures](../log-capture.md).** The capture exists before the deletion. What remains are limits A to C, with a gap record.

**Test:** `tests/test_agent_deleted_logs.py`.
