# A log that regrows at once and is then idle loses a generation

**Found by:** independent test of the agent

**How it showed:** A log of 2.5 kB got one longer write just after each `copytruncate`, whose copy was outside the spool. Whole generations
were lost without a message, although they had a backup. 0.2.0 has the bug too; ddf9affa had fixed it, and 5c11464d reopened it.

**Cause:** No poll sees a smaller size, and [only a further append](regrown_log_is_not_uploaded.md) ends the wait. At the next truncation the
log again shows neither a smaller size nor a hole, so its backup is replaced after ten failed extensions.

**Tried:** Ending the wait without a further append (ddf9affa) [sent files that are updated in place again and again](updated_log_is_uploaded_repeatedly.md).

**Why it stayed open in 0.2:** By its size and bytes, this log equals a file that its writer rewrites and extends. Publishing each replaced backup
would upload such a file every few seconds for as long as it grows.

**Closed by [captures](../log-capture.md).** The kernel's truncation token ends the generation, whatever its size and bytes.

**Test:** `tests/test_agent_truncated_logs.py` and `src/truck/agent/io/copytruncate_test.cc`.
