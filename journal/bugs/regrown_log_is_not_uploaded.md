# A log that regained its size within one poll was not uploaded

**Found by:** independent test of the agent

**How it showed:** A quiet log with `O_APPEND` had one line, and got another just after `copytruncate` with its copy outside the spool.
None of its next 100 lines was uploaded, and the next rotation lost them. 0.2.0 has the bug too.

**Cause:** As [without `O_APPEND`](truncation_without_append_stops_uploads.md), no poll saw a smaller size, so the agent took the truncation
for a write below the sent length, and waited for a close. That fix recognized only zeros.

**Fix:** Each poll also reads a KiB from the middle of the log. The wait ends once both its head and that sample differ, and the log grows
with a constant head.

**Why it stayed open in 0.2.** Without a limit on the size, [files that are updated in place were sent again without bound](updated_log_is_uploaded_repeatedly.md).
A log above 64 KiB that regains its size within half a second therefore still waits for a close or the next truncation, and depends on its backup.

**Rejected:** Ending the wait after a timeout would send a recording again after each update of its header.

**Cost:** One more read for each poll. A log whose writer appends more often than it updates a header looks truncated at each update while
it is below 2 KiB or so. That leaves a partial version, and fails a request that still waits for those bytes.

**Closed by [captures](../log-capture.md).** The kernel's truncation token ends the generation at any size.

**Test:** `tests/test_agent_truncated_logs.py` and `src/truck/agent/io/copytruncate_test.cc`.
