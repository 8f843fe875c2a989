# Six failed erasures ended a stream

**Found by** an independent test of [the fix for one fence](failed_erasure_ends_stream_upload.md) (`fleet/repeated_fences_end_stream_upload.py`).

**How it showed.** While one replica ran 0.2.0, each `erase --before` fenced an idle `send -` and exited with 75. After the sixth, the sender failed with
"the upload was removed 6 times", and the rest of its input was lost.

**Cause.** The client's limit of five removals also counted fences, which remove nothing.

**Fix.** A fence does not count. It cannot cause a loop, since the next attempt is above it.

**Rejected.** Resetting the count at each commit: a file that is removed whenever it has a commit would be sent for ever.

**Cost.** None.

**Test.** `ClientTest.ASinglePassSourceContinuesAfterAFence`, now with ten fences, fails without the fix.
