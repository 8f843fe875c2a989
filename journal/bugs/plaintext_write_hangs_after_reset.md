# A write stayed blocked after a reset

**Found by.** Independent test of the clients (`clients/plaintext_write_hangs_after_reset.py`).

**How it showed.** A plaintext peer wrote 1.3 MB that the client left unread, and aborted. The client's `write()` never returned.

**Cause.** Both kinds of session hid an error while they had unread input, so that the reader would get that input first. The
writer waited on the same error. The new test showed that TLS streams had the fault too.

**Fix.** Errors are reported at once, and the input [outlives the session](closed_stream_discards_received_bytes.md), so a reader
still gets it before the error.

**Cost.** None.

**Test.** `ListenerTest.AResetFailsAWriteAtOnceAndKeepsTheUnreadInput`, with and without TLS. It fails without the fix.
