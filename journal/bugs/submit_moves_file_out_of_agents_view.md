# `submit` succeeds for a file that the agent cannot see (open)

**Found by** an independent test of the agent's clients.

**How it shows.** The caller runs in a container or mount namespace that has the agent's `state_dir`, but its own directory at the spool's
path. `submit` removes the source and exits with 0, and so does `drain`. The file lies in the caller's directory, is never uploaded, and
ends with the container.

**Cause.** `src/truck/local/agent_calls.cc:75` resolves the agent's path of the spool in the caller's namespace, and
`src/truck/agent/pipeline_requests.cc:91` accepts the move without seeing the file. Nothing compares the directory's device and inode before
the move.

**Test.** `test_submit_keeps_a_file_that_the_agent_cannot_see` in `tests/test_submit_spool_identity.py`.

**Fix.** The caller compares the directory with the device and inode that the agent reports, and otherwise keeps the file and exits with 75. An agent of 0.3.0 reports none.
