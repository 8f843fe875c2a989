# A read error of over 15 s ended a stream on a single server

**Found by** the developers, as a limit of [an earlier fix](brief_read_error_ends_stream_upload.md); `recorded/long_read_error_ends_stream.py` shows it. `send -` exited with 1 after 20 s of `EIO` on intact data.

**Cause.** After 15 s the copy counts as damaged, and the upload reopens below its commit. A stream's truck waits for such bytes only in a cluster, or if Opened has `may_restore_prefix`. That flag
considered only other sources, although the scrub reads a damaged copy again every 10 s.

**Fix.** A damaged copy sets the flag. The stream reopens until the bytes are readable, or fails with 75 at its own deadline. Trucks of earlier releases gain this too.

Rejected: a longer retry in the store, which would also delay files whose truck can supply the bytes.

**Cost.** After real damage, a stream on a single server fails after 61 s instead of at once.

**Test.** `SingleServerReadErrorTest.AStreamWaitsForTheEndOfALongError`.
