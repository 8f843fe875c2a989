# A `get` during a removal reports a lost object

**Found by** a check of recorded histories.

**How it showed.** During a partition, `get` said "the archive has lost object" about a version that was being removed.

**Cause.** The replicas answered before the tombstone, and the archive after the deletion. The stored state was right, since a deletion outranks a
loss of the same revision. But a server that could not read the committed state counted the loss and raised the alert.

**Fix.** A read asks the replicas again before it reports a loss. `LossReporter` repeats its read of the committed state until a quorum answers.

**Cost.** One more round trip before that error. The alert for a real loss waits for a quorum.

**Tests.** `ArchiveTest.ReadThatOverlapsARemovalReportsNoLoss`, `ObjectReadTest.CountsALossOnlyOnceAQuorumExcludesARemoval`.
