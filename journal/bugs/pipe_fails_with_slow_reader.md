# A slow reader failed a stream

**Found by.** Independent test of the clients (`clients/pipe_fails_with_slow_reader.py`).

**How it showed.** Both ends of `pipe` exited 75 although the output was complete, because its reader began late.

**Cause.** Waiting for the peer's application, to read or to close, counted as a lack of progress. That was the only way to notice
a dead peer behind a proxy.

**Fix.** With the [idle reports](idle_stream_fails_behind_proxy.md), the timeout runs only for bytes that the peer has room for,
for an undelivered end, and for unanswered reports.

**Cost.** `close()` now waits without a limit for a live peer that does not close; `abort()` ends it. Plaintext streams keep the
timeout, since they have no other evidence of the peer.

**Test.** `StreamTest.ASlowReaderIsNoTimeoutWhileItsHostAnswers`. It fails without the fix.
