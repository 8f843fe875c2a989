# `drain` succeeds for a file that is deleted while the agent restarts

**Found by** an independent test of the agent.

**How it shows.** A drain waits for a file. The agent stops, another program deletes the file, and the agent starts. The drain exits with 0.

**Cause.** `wait_for_drain` carries over only the files that were already `deleted`, and the new snapshot lacks the file.

**Test.** `test_drain_fails_for_a_file_that_is_deleted_during_a_restart` in `tests/test_waiter_replacement.py`.

**Fix.** Each reply has hashes of the path, the birth time and the version of up to 3,072 awaited files, which fit into one message. After a restart or a reload, a file that the new scan lacks, or
that was settled and has changed, counts as deleted. With more files, or an agent of 0.3.0, the drain waits for the present ones and then exits with 75.
`test_drain_of_many_files_notices_a_loss_during_a_restart` shows each case. The first fix compared the 20 listed paths, and ignored longer lists.

**Rejected.** Storing the snapshot in the agent's state: a write of every waiting path just before a power-off. Counts: a new file hides a lost one.

**Cost.** A file that is saved between the last reply before the restart and the first scan after it fails the drain too. A second drain succeeds.
