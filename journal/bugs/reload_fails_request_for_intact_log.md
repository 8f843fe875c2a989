# A reload during a header update fails the request for an intact log

**Found by:** independent test of the agent

**How it showed:** The agent reloaded just as a writer first updated a header at offset 600. `request --wait` exited with 1, although the log
was intact and was then saved. A stop has the same effect. A regression of a59a53a1.

**Cause:** [The check for an unobserved truncation](request_reports_lost_log_as_saved.md) takes an empty `rewrite_` to mean that no poll saw
a change in bytes 512 to 1023. By the code, `handle_rewrite` also leaves it empty until the content is confirmed again after a reload.

**Why it stayed open in 0.2:** No fix was tried. Without the check, a request exits with 0 for a log whose bytes are lost, which is worse.

**Closed by [captures](../log-capture.md).** A request names a generation, and an update in place keeps that generation, also across a reload.

**Test:** `src/truck/agent/io/remote_control_test.cc`.
