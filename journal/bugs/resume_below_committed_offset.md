# An upload reopened below its committed offset

**Found by** an independent test of the core: core/resume_below_committed_offset.py. With one replica dead, one behind and one paused for 1.5 s,
`opened` reported 6 MB after 33 MB were committed.

**Cause.** The open gave up the write-back after 400 ms of silence, one failed repair or 3 s, and reported what the lagging replica had. It took a timeout for proof that the bytes were gone.

**Fix.** `WriteQuorum::can_restore_commit()`: while one replica holds bytes that may be committed and another can fetch them, the open waits, and otherwise ends as unavailable. It opens lower only on evidence: two current replicas
do not know those bytes, or the other replica's repair reports damage or a fork. If the truck names a higher committed offset than the first two replicas hold, the open also waits up to 3 s for the third, where it waited 150 ms.

**Wrong guess.** The first fix also opened lower if the other replica refused writes: [full_replica_ends_stream_upload](full_replica_ends_stream_upload.md).

The wait for the third replica at first also delayed the write-back, so an evicted prefix was not fetched while a replica was down (`EvictedPrefixResumptionTest`).

**Not covered.** If no answering replica holds the bytes, which takes two faults, the upload still opens lower so that the truck can send them again.

**Cost.** One flag in `WriteStatus`. With one replica down and the other two unable to reach each other, such an upload waits instead of repeating its bytes.

**Test.** `CatchUpTest.WriterDoesNotOpenBelowTheCommitWhileItsOnlySourceIsSilent`.
