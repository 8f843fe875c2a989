# A fenced stream can bring removed bytes back

**Found by** an independent test of [the fix for fences](failed_erasure_ends_stream_upload.md). It is what remains of
[the return of a removed stream](removed_stream_returns_from_stale_replica.md).

**How it shows.** An erasure fences an idle `send -`. The reply is delayed, and a removal succeeds meanwhile without reaching one replica. The stream's new attempt
takes that replica's bytes, and repair spreads them.

**Cause.** The Open of a new attempt does not carry the tombstones that a quorum knows.

**Failed attempt.** Ending the stream at a fence prevents this, but [loses its remaining input](failed_erasure_ends_stream_upload.md) whenever an erasure fails.

**Fix.** A later attempt [adopts a copy](../removal.md) only with the replies of two current replicas.

**Test.** `ErasureTest.ReplicaThatMissedARemovalKeepsNoBytesForALaterAttempt` and `models/resume.m`.
