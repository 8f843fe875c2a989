# One failed write ended a stream's upload

**Found by** an independent test of the core: core/failed_write_ends_stream_upload.py. After one EIO on a single server, `send -` exited with 75 at once. Standard input cannot be repeated, so the rest was never saved.

**Cause.** The client ended an upload at any refusal, and left the retry to its caller. That suits files only.

**Fix.** A stream opens again after each temporary failure, until its progress deadline. `UploadWriter` uses the same source.

**Cost.** A stream that meets a full disk or its quota fails after 61 s instead of at once.

**Test.** `ClientTest.ASinglePassSourceOpensAgainAfterATemporaryRefusal`.
