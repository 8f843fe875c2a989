# One equal byte failed a slow plaintext stream behind a DSS stripper

**Found by.** Independent test of the client fixes (`clients/plaintext_stream_fails_on_one_equal_byte.py`).

**How it showed.** The text "the hour", written byte by byte, failed at its second "h". 0.2.0 delivered it.

**Cause.** The [check for repetitions](plaintext_listener_repeats_bytes.md) compares as many bytes as the first unmapped segment
had, which can be one. Linux repeats a segment of one byte in the same way, so a minimum length would deliver wrong bytes again.

**Fix and test.** Those of [plaintext_repetition_fails_stream](plaintext_repetition_fails_stream.md).
