# `drain` succeeds for a file that the agent has deleted

**Found by** an independent test of the agent.

**How it showed.** It exited with 0 after `max_age` had deleted a present clip unsaved.

**Cause.** It counted only the files that were still queued.

**Fix.** Such a file is `deleted`, with exit code 75. See [the design](../waiter-identities.md).

**Test.** `WaiterTest.DrainNamesAFileThatLeavesUnsaved`, `DrainNamesAnExpiredLog`, and `tests/reproductions/agent/drain_succeeds_for_dropped_file.py`.
