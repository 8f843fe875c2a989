# A reload discarded the unsent bytes of a deleted log

**Found by:** independent test of the agent; the developers had recorded the case of fleet settings (RT2)

**How it showed:** agent/reload_loses_rotated_log.py. After SIGHUP, 900 kB of a deleted log never arrived.

**Cause:** A reload, new fleet settings and a rollback destroy the pipeline, and with it the only descriptor. One failed read
did the same.

**Fix:** The descriptors of all unsaved logs pass to the next pipeline, and to the next agent when `network` or `interfaces`
change (`Handover`). Fleet settings therefore no longer wait 10 minutes. After a read error, a deleted log backs off with its
descriptor open, for up to 16 attempts.

**Rejected and remaining:** Delaying the reload only delays the loss. The end of the process still loses the unsent rest of a
deleted log: Linux frees a file without links at its last close, and `linkat` refuses to give it a name again. A clean stop
now logs each such log. Copying it would not cover a kill or a power loss, and needs the space that the deletion was meant to
free.

**Cost:** None.

**Test:** `FollowTest.DeletedLogSurvivesAReload`, `DeletedLogSurvivesTheReplacementOfTheAgent`,
`DeletedLogSurvivesAReadError`.
