# A server can be declared lost wrongly (open)

**Found by** code review. `remove --lost` ends the wait for a server that may hold the only copy of a commit, and counts it as a holder of the new map.

**No fix is possible.** A destroyed server and one that is cut off look the same to the others. Without a declaration the cluster waits, and answers "unavailable". The declaration is the operator's statement that
the wait is useless, and a rule that doubted it could never end that wait.

**What limits it.** The command is refused while the server has a lease. Only a second fault leaves a commit on that server alone. The declaration deletes nothing: a server that returns releases a copy only once two replicas
have it, and offers them any other (`HandoffTest.FormerReplicaReturnsTheOnlyRecordOfAnEvictedUpload`, `FormerReplicasTest.EachReturnsItsOwnLastCopyOfOnePartition`).

An independent review found this argument sound.

**The data returns.** On real processes, the script's server was started again after `remove --lost` had deleted it from the map. `get` returned the file 0.6 s later, without any command
(`test_server_that_was_wrongly_declared_lost_returns_the_last_copy`). What stays wrong is the answer "absent" in between.

**Further refusals that were considered.**

- While peers reach the server, although it has no lease. A restarted replica then merges its records anyway, so this prevents a wrong answer only during that catch-up. [It was added later](working_server_is_declared_lost.md).
- While its peer address accepts a connection. A replacement host with the same address would block the declaration for good, and the script's server is stopped.
- While another replica has an empty or old disk. That is exactly when the cluster waits, and so the reason for the command.
- Answering "unavailable" for every unknown name of those partitions afterwards. Nothing records which names the server had, so `list` would never work again.
- Answering so only until the operator confirms, as after a deleted data directory. There the confirmation is the operator's first statement. Here it would repeat `--lost`, on the same knowledge.

**Test.** `test_wrong_declaration_of_a_loss_gives_no_wrong_answer`, an expected failure.
