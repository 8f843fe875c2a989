# A drain reports a file as deleted that grows during a restart of the agent

**Found by** an independent test of `drain`. A program appends a row to a small waiting file while the agent restarts. Every byte is then saved, but `drain` prints `deleted` and exits with 75. Release 0.3.0 exits with 0.

**Cause.** `is_same_content()` in `src/truck/local/agent_calls.cc` takes any other size or date of a settled file for other content. The hashes of `AppendProbe` end with the process.

**Test.** `tests/test_drain_append_during_restart.py`.

**Rejected.** Accepting a larger file, or comparing no versions as 0.3.0 did: a loop recorder's overwrite would pass as saved, and a false success before a power-off is worse than a second drain.

Open. A fix needs the content hashes in the drain's replies, and a call that makes the new agent compare them before it removes the saved file.
