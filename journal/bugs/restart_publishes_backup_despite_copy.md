# After a restart, a backup is published despite a copy in the spool

**Found by:** independent test of the agent

**How it showed:** The agent restarted during an outage. After `copytruncate`, at least 3 of 12 logs without `O_APPEND` uploaded their backlog
twice, although each copy continued its upload. A regression of 99762548 that [a59a53a1](zeros_publish_needless_backup.md) fixed only
within one run.

**Cause:** `load_backups` sets `may_keep_record` for the life of each backup of an earlier run. Its log's zeros therefore count as a truncation
even before the poll that leaves the record to the copy.

**Tried:** a59a53a1 dropped a backup for a queued copy. That did not prevent this duplicate, and [lost bytes](deleted_copy_loses_waiting_log.md).

**Why it stayed open in 0.2:** The agent does not store whether a log has waited. Without the flag, a log that waited before the restart could keep
its record through a truncation, and [lose its backup](waiting_log_discards_backup.md).

**Closed by [captures](../log-capture.md).** There are no backups, and a copy that the capture covers is not uploaded.

**Test:** `tests/test_agent_truncated_logs.py` and `src/truck/agent/io/copytruncate_test.cc`.
