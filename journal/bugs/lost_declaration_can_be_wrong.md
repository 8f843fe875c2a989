# A server can be declared lost wrongly

**Found by** code review. `remove --lost` ends the wait for a server that may hold the only copy of a commit, and counts it as a holder of the new map.

**No fix is possible.** A destroyed server and one that is cut off look the same to the others. Without a declaration the cluster waits, and answers "unavailable". The declaration is the operator's statement that
the wait is useless, and a rule that doubted it could never end that wait.

**What limits it.** The command is refused while the server has a lease. Only a second fault leaves a commit on that server alone. The declaration deletes nothing: a server that returns releases a copy only once two replicas
have it, and offers them any other (`HandoffTest.FormerReplicaReturnsTheOnlyRecordOfAnEvictedUpload`, `FormerReplicasTest.EachReturnsItsOwnLastCopyOfOnePartition`).

An independent review found this argument sound.
