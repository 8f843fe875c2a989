# A backup waited in `state_dir` behind an open file, and the status omitted it

**Found by:** independent test of the agent, and code review

**How it showed:** With an RTT of 700 ms, a growing log and an open recording of 2 MiB, a backup never entered a spool that had space for it.
`agent status` showed no waiting backup, not even one that was too large for the spool.

**Cause:** [The check for a drained backlog](overflow_copy_discards_backup.md) counted files that cannot be sent yet. Only the log named waiting backups.

**Fix:** The check counts only the uncommitted bytes of files that are ready. The status has `waiting_backup_count`, which is updated every 5 s.

**Cost:** One directory listing every 5 s. A backup that exceeds the space above `min_free_space` and the margin still waits for the operator,
and the fleet's reports do not show it.

**Test:** `test_open_recording_does_not_delay_a_waiting_backup` and `test_status_counts_a_backup_until_the_spool_has_space_for_it`,
which fail without the fix.

**Also shown by** `agent/open_recording_blocks_waiting_backup.py`.
