# Zeros in a log publish a needless backup

**Found by:** independent test of the agent

**How it showed:** In three ways, all regressions of [99762548](waiting_log_discards_backup.md):

1. After `copytruncate` with the copy in the spool, 3 or 4 of 12 logs without `O_APPEND` uploaded their backlog twice.
2. A log with an updated header does so at each rotation.
3. An SQLite database with `secure_delete` uploads an outdated copy of itself at each `delete`, with the deleted rows.

**Cause:** Any zeros at the end of a backup counted as a truncation without a copy. The check could precede the poll that leaves the record
to the copy (1), does not look for a copy (2), and accepts written zeros (3).

**Fix, of 1:** Zeros count only if the log has waited after a rewrite, or the backup is [from an earlier run](restart_publishes_backup_despite_copy.md);
any other log loses its record at the next poll.

**Failed attempts:** a59a53a1 had two more conditions. Each lost bytes to avoid a duplicate, and was reverted.

- For 2, it dropped the backup if a queued file whose path extends the log's name had its last bytes. That copy
  [can vanish before it is saved](deleted_copy_loses_waiting_log.md).
- For 3, it required a hole from 64 KiB of compared bytes on. `SEEK_HOLE` [does not report every truncation](cached_preallocation_discards_backup.md).

**Rejected:** Delaying the check by one update. A log whose wait has ended could commit its zeros meanwhile, which removes the backup.

**Why 2 and 3 stay open:** The copy of a waiting log has no record that ties it to the log, so nothing proves that its bytes will be saved.
Written zeros cannot be told from a truncation with a later allocation. A duplicate is safer than a loss.

**Also shown by** `agent/copy_in_spool_publishes_backup.py`.

**Closed by [captures](../log-capture.md).** There are no backups. An update patches the capture, which is uploaded once.

**Test:** `tests/test_agent_truncated_logs.py` and `src/truck/agent/io/copytruncate_test.cc`.
