# A plaintext stream that repeats its first bytes fails behind a DSS stripper (open)

**Found by.** Code review (RT23).

**How it showed.** Behind a middlebox that passes MP_CAPABLE and strips DSS, a plaintext sender writes one line repeatedly, with
pauses. The receiver resets the stream.

**Cause.** That is the check against [repeated bytes](plaintext_listener_repeats_bytes.md).

**Why it stays open.** Linux's retransmission and the application's repetition are the same packets: new subflow bytes without
options, equal to earlier ones, after a pause. The receiver must either deliver both, which breaks P1, or refuse both. It refuses.
TLS streams and middleboxes that strip every option are not affected.

**Test.** `tests/known_issues/recorded_truck/plaintext_repetition_fails_stream.py`.

An independent review did not accept this as a proof. Two haul hosts never repeat data, and a listener delivered their streams in
0.2.0. Not tried: a sign of the fallback, or of a haul peer, in an option other than DSS, which this middlebox passes.
