# A request counted the next generation of a regrown log

**Found by:** independent test of the agent

**How it showed:** While the agent was stopped, `copytruncate` with its copy outside the spool emptied a requested log, which then passed its
old size. `request --wait` exited 0 with 112 of 600 kB on the server. 0.2.0 has the bug too.

**Cause:** Only a smaller size or zeros counted as a truncation. The request dropped the old record, and matched the new one by its inode.

**Fix:** If the second half of a log's first KiB has changed while no poll watched it, each request that had read the log's size treats it as truncated.

**Cost:** A header that is updated that far during a stop [or a reload](reload_fails_request_for_intact_log.md) fails such a request, although
the log is intact. So does [a compressed copy](request_fails_despite_compressed_copy.md).

**Why the rest stayed open in 0.2:** The record has only the first KiB and a hash of the sent bytes. With those 512 bytes unchanged, a regrown log
looks like one that was updated in place, and counting both would fail the requests for intact recordings. A request that had not yet stored
the log's size may have arrived after the truncation. Telling these apart needs a sample of the log's middle in the state.

**Closed by [captures](../log-capture.md).** A request names a generation and a size. A log continues its generation only if it starts with all of it.

**Test:** `src/truck/agent/io/remote_control_test.cc`.
