# A closed stream discarded bytes that had arrived

**Found by.** Independent test of the clients (`clients/closed_stream_discards_received_bytes.py`).

**How it showed.** The sender's `close()` succeeded. A half-closed receiver that read only after its `progress_timeout` got 1 of 3
MB and a timeout.

**Cause.** The session held up to 32 MiB of input, and the application's queue 1 MiB. The session counted as finished only once
its input was read. After the sender had gone it had no connection, timed out, and was destroyed with its input.

**Fix.** A session is finished once each side has every byte, read or not. Whenever a session ends, by success or by any error,
`StreamChannel` moves all of its input to the application's queue. No path can discard acknowledged input any more, except the
application's own `close()` or `abort()`.

**Alternatives and wrong guesses.** Stopping the timeout while input is unread would have fixed this script only, and repeats the
mistake of [plaintext_write_hangs_after_reset](plaintext_write_hangs_after_reset.md).

**Cost.** The same bytes stay in memory as before; the last move copies up to 32 MiB once.

**Test.** `ListenerTest.BytesOfASuccessfulCloseAreReadableAfterTheTimeout`. It fails without the fix.
