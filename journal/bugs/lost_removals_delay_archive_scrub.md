# Removed versions that the archive had lost delayed the scrub

**Found by.** Independent test of [the fix for a rolling move](rolling_move_accepts_outdated_copy.md), which introduced it.

**How it showed.** An archive was restored from a backup, and 40 files that it lacked were erased. The scrub paused 10 s for each, and so reported another loss late.

**Cause.** The scrub's purge failed with "unavailable" because the manifest was missing, and the scrub pauses after a temporary error, as in an outage.

**Fix.** The scrub's purge skips that check, as its check of objects does. The scrub replaces the manifest at the same time, so the retry passed anyway.

**Cost.** [A scrub during a rolling move](restart_during_move_reports_loss.md) takes an object of the other target for deleted at once, instead of at its retry.

**Test.** `test_removed_versions_that_the_archive_has_lost_do_not_delay_the_scrub`, which failed without the fix.
