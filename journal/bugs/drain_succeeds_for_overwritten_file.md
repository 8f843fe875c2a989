# `drain` succeeds for a recording that is overwritten in place

**Found by** an independent test of the agent.

**How it shows.** While a drain waits for a closed, settled clip, a loop recorder or `cp` truncates and rewrites it. The drain exits with 0, but only the later recording is saved. A request counts this as a failure.

**Cause.** `Drain::find_file` accepts any stat with the same inode, and `update_file` then replaces the awaited stat.

**Test.** `test_drain_fails_for_a_recording_that_is_overwritten_in_place` in `tests/test_drain_loop_recorder.py`.

**Fix.** A file that was idle for its settle time at the snapshot, or is known to be finished, matches only while it is unmodified. A hash [tells an append apart](../waiter-identities.md#appends).
