# A reload discarded the unsent bytes of a deleted log

**Found by:** independent test of the agent; the developers had recorded the case of fleet settings (RT2)

**How it showed:** agent/reload_loses_rotated_log.py. After SIGHUP, 900 kB of a deleted log never arrived.

**Cause:** A reload, new fleet settings and a rollback destroy the pipeline, and with it the only descriptor. One failed read
did the same.

**Fix:** The descriptors of all unsaved logs pass to the next pipeline, and to the next agent when `network` or `interfaces`
change (`Handover`). Fleet settings therefore no longer wait 10 minutes. After a read error, a deleted log backs off with its
descriptor open, for up to 16 attempts.

At a clean stop, each unsaved deleted log is copied back into the spool under a rotated name, where the next run continues it.

**Rejected and remaining:** Delaying the reload only delays the loss. A kill or a power loss still loses the unsent rest of a
deleted log: Linux frees a file without links at its last close, and `linkat` refuses to give it a name again. A hidden hard link to each open log
would keep it through both, except on FAT; that was not tried. A copy at a stop
that fails, as on a full disk, is logged.

**Cost:** A stop may take up to 20 s longer.

**Test:** `FollowTest.DeletedLogSurvivesAReload`, `DeletedLogSurvivesTheReplacementOfTheAgent`,
`DeletedLogSurvivesAReadError`.
`test_deleted_log_survives_a_clean_stop` in tests/test_agent_deleted_logs.py.
