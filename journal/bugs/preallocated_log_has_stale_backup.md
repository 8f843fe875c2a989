# The backup of a preallocated log lacks its later lines

**Found by:** independent test of the agent

**How it showed:** `copytruncate` with its copy outside the spool lost 1,620 of the 2,000 lines of a preallocated log. The `.truncated` file had
zeros for all but the first 4 s. 0.2.0 loses nearly every line.

**Cause:** The log waits for a close. Its backup copies the preallocated zeros once, and grows only with the log's size.

**Why it stayed open in 0.2:** No fix was tried. Ending the backup at the first run of zeros would stop it for good in a log that contains such a run.
Finding the last nonzero byte, or comparing the backup with the log, reads the whole preallocation every second. Rewriting a backup in place
could also replace its bytes with those from after a truncation.

**Closed by [captures](../log-capture.md).** Trailing zeros wait for later bytes, so the lines are appends to the capture.

**Test:** `tests/test_agent_truncated_logs.py` and `src/truck/agent/io/copytruncate_test.cc`.
