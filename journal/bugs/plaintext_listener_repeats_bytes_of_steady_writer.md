# A plaintext listener still repeated the bytes of a steady writer

**Found by.** Independent test of the client fixes (`clients/plaintext_listener_repeats_bytes_of_steady_writer.py`).

**How it showed.** Linux wrote a line every 50 ms, and the listener output the first one again among them.

**Cause.** The [first fix](plaintext_listener_repeats_bytes.md) required a pause of 100 ms before the repetition. That was a wrong
guess: Linux's timer runs from the oldest data without a DATA_ACK, and needs an idle subflow only when it expires.

**Fix.** The 100 ms count from the first unmapped segment. The pause is half an RTT, as for an opener.

**Cost.** More [streams with repeated bytes](plaintext_repetition_fails_stream.md) fail behind a DSS stripper.

**Test.** `FallbackScriptTest.AListenerFailsOnARepetitionThatCanBeARetransmission`.
