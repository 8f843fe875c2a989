# Rotating a log that is updated in place uploads a needless backup (open)

**Found by:** a rerun of an independent test of the agent

**How it showed:** An open SQLite database of 6.9 MB was closed and renamed. It was saved whole, and an outdated copy of 5.4 MB was uploaded
as `incomplete-engine.log.0-0-N.truncated`. That happens at most once for each rotation. 0.2.0 has no such backups.

**Cause:** Since [an earlier fix](rename_after_truncation_discards_backup.md) (da6afeb0), a rotated log that differs from the middle of its backup
counts as truncated.

**Why it stays open:** A log that was truncated, has regrown and is then renamed differs in the same way, and its backup is then the only copy.
Undoing that fix would trade the traffic for a loss.

**Test:** `test_rotation_of_a_log_that_is_updated_in_place_publishes_no_backup`, an expected failure.
