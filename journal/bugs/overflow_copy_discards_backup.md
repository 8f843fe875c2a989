# A backup without space in the spool was discarded or never uploaded

**Found by:** independent test of the agent

**How it showed:** With separate file systems, a backup of 100 MiB in a `state_dir` of 250 MiB was deleted at the truncation, although the spool had
190 MiB free. A backup of 30 MiB stayed in `state_dir` through every start, with a working link and an empty spool of 100 MiB (`min_free_space` 40 MiB).

**Cause:** Two regressions of [an earlier fix](truncated_backups_fill_spool.md) (e8f303b). The backup was copied within `state_dir` to wait there, which needed
its size again. Each start then required twice its size in the spool, for the growth of the log.

**Fix:** The backup is renamed. Every 5 s, an agent that is connected and has nothing left to send, or is sending its last MiB, moves one waiting backup into the spool,
if its size fits above `min_free_space` and the margin.

**Rejected:** Dropping the allowance at a start would fill the spool again during an outage.

**Cost:** If the link fails during that upload, the log's growth can displace expendable files. A backup that exceeds the space above
`min_free_space` and the margin still waits until the operator provides it; [`agent status` counts it](waiting_backup_is_delayed_and_invisible.md).

**Test:** `test_backup_that_fits_nowhere_twice_waits_until_uploads_keep_up`, which fails without the fix.

**Also shown by** `clients/truncated_backup_never_restored.py`.
