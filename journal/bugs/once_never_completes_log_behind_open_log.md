# --once never completed a log behind an open one

**Found by:** independent review of the agent's fixes

**How it showed:** agent/once_never_completes_log_behind_open_log.py.

**Cause:** The 30 s restarted with each run, and a run ends after 4 s.

**Fix:** A single run waits 1 s.

**Cost:** As for any superseded log.

**Test:** `FollowTest.SingleRunCompletesALogBehindAnOpenOne`.
