# A reload during a header update fails the request for an intact log (open)

**Found by:** independent test of the agent

**How it showed:** The agent reloaded just as a writer first updated a header at offset 600. `request --wait` exited with 1, although the log
was intact and was then saved. A stop has the same effect. A regression of a59a53a1.

**Cause:** [The check for an unobserved truncation](request_reports_lost_log_as_saved.md) takes an empty `rewrite_` to mean that no poll saw
a change in bytes 512 to 1023. By the code, `handle_rewrite` also leaves it empty until the content is confirmed again after a reload.

**Why it stays open:** No fix was tried. Without the check, a request exits with 0 for a log whose bytes are lost, which is worse.

**Test:** `tests/known_issues/agent/reload_fails_request_for_intact_log.py`, an expected failure that depends on a race.
