# `drain` succeeds for a file that is deleted while the agent restarts

**Found by** an independent test of the agent.

**How it shows.** A drain waits for a file. The agent stops, another program deletes the file, and the agent starts. The drain exits with 0.

**Cause.** `wait_for_drain` carries over only the files that were already `deleted`, and the new snapshot lacks the file.

**Test.** `test_drain_fails_for_a_file_that_is_deleted_during_a_restart` in `tests/test_waiter_replacement.py`.

**Fix.** After a restart or a reload, a listed file that the new scan lacks counts as deleted. Costs: one that was saved just then fails the drain too, and with over 20 waiting files the lists are too short to tell, so the bug remains there.
