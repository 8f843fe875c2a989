# A plaintext listener delivered repeated bytes of a Linux opener

**Found by.** Code review (RT6); it had been reasoned, but not run.

**How it showed.** Linux sent 100 bytes and got their DATA_ACK. A filter then removed the option in both directions, and Linux
sent `second`. The listener output `secondsecond`.

**Cause.** An opener's first flight does not rule out fallback, so the listener fell back on the unmapped bytes. Linux was
confirmed, saw no DATA_ACK, and sent the data again at the next subflow offset. Only openers checked for such a repetition.

**Fix.** Listeners check too. They fail the stream if, on an idle subflow and at least 100 ms after the fallback, a segment starts as the first unmapped
one did, and the opener has acknowledged nothing that reveals the fallback.

**Alternatives and wrong guesses.** The opener's threshold of half an RTT would fail constant data in slow start. Linux repeats
only after its RTO of at least 200 ms.

**Cost.** A [stream that really repeats its first bytes](plaintext_repetition_fails_stream.md) now fails in this direction too.

**Test.** `test_kernel_interoperation.py::test_listener_outputs_no_repetition_when_stripping_starts_after_the_first_data_ack`,
which fails without the fix, and `FallbackScriptTest.AListenerFailsOnARepetitionThatCanBeARetransmission`.
