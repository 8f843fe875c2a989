# A request fails although a compressed copy of its log is saved

**Found by:** independent test of the agent

**How it showed:** While the agent was stopped, logrotate rotated a requested log with `copytruncate` and `compress`. `request --wait '*.log*'`
exited with 1, although `engine.log.1.gz` had all requested bytes, and was saved. 0.2.0 exits with 1 too.

**Cause:** The log counts as truncated, and a compressed copy cannot continue its record. [Since a59a53a1](request_reports_lost_log_as_saved.md)
this includes a log that has passed its old size.

**Why it stayed open in 0.2:** No fix was tried. The agent does not decompress files, so it has no evidence that the copy holds the requested bytes.

**Closed by [captures](../log-capture.md).** The capture has the requested bytes, so the copy does not matter.

**Test:** `src/truck/agent/io/remote_control_test.cc`.
