# A stream that was fenced and then removed failed only after 61 s

**Found by** an independent test of [the fix for fences](failed_erasure_ends_stream_upload.md) (`fleet/erasure_after_fence_stalls_stream.py`).

**How it showed.** About one idle `send -` in twelve wrote between the fence and the tombstone of `erase --before`. It retried for 61 s, and exited with 75:
"needs offset=0 again". Nothing was lost beyond the erasure.

**Cause.** The new attempt found no bytes, and the client waited for a server that has them.

**Fix.** If the server needs discarded bytes and the version's generation has risen, the upload fails at once as removed.

**Cost.** None.

**Test.** `ClientTest.ATombstoneThatFollowsAFenceEndsASinglePassSource` fails without the fix.
