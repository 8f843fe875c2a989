# Rotating a log that is updated in place uploads a needless backup

**Found by:** a rerun of an independent test of the agent

**How it showed:** An open SQLite database of 6.9 MB was closed and renamed. It was saved whole, and an outdated copy of 5.4 MB was uploaded
as `incomplete-engine.log.0-0-N.truncated`. That happens at most once for each rotation. 0.2.0 has no such backups.

**Cause:** Since [an earlier fix](rename_after_truncation_discards_backup.md) (da6afeb0), a rotated log that differs from the middle of its backup
counts as truncated.

**Why it stayed open in 0.2:** A log that was truncated, has regrown and is then renamed differs in the same way, and its backup is then the only copy.
Undoing that fix would trade the traffic for a loss.

**Closed by [captures](../log-capture.md).** There are no backups. An update patches the capture, which is uploaded once.

**Test:** `tests/test_agent_truncated_logs.py` and `src/truck/agent/io/copytruncate_test.cc`.
