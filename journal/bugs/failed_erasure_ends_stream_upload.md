# An erasure that removed nothing ended a stream

**Found by** an independent test of [the fix for removed streams](removed_stream_returns_from_stale_replica.md), which introduced it
(`upload/failed_erasure_ends_stream_upload.py`).

**How it showed.** `erase --before` fenced an idle `send -` and exited with 75, because one replica was blocked or ran 0.2.0. At its next bytes the sender
failed with "was removed", although the version remained. The rest of its input was lost.

**Cause.** A replica reported a fence and a tombstone alike, and the client had begun to treat that report as final.

**Fix.** A replica says whether it is only fenced. If a quorum knows no tombstone, the failure has `should_reopen`, and the stream continues in a new attempt.
The first answer alone does not decide, since that replica may have missed the tombstone.

**Rejected.** Letting the reservation of the next ordinal report the tombstone: it reads the name's reservation from a quorum, but the version only from the local store.

**Cost.** One field in the replicas' status. A fenced writer waits for a second replica's answer. An entry server of 0.2.0 does not pass the distinction on,
so upgrade the servers before the trucks, as the changelog says.

**Tests.** `ClientTest.ASinglePassSourceContinuesAfterAFence` fails without the client's part, and `ErasureTest.AWriterIsToldOfAFenceOnlyIfNoQuorumHasATombstone`
without the wait for a quorum. Both variants of the script pass, as does that of the earlier bug.
