# A plaintext stream that repeated its first bytes failed behind a DSS stripper

**Found by.** Code review (RT23).

**How it showed.** Behind a middlebox that passes MP_CAPABLE and strips DSS, a plaintext sender wrote one line repeatedly, with
pauses. The receiver reset the stream.

**Cause.** The check against [repeated bytes](plaintext_listener_repeats_bytes.md) applied to every peer, although only Linux
repeats data there.

**Fix.** A plaintext opener's SYN, and the SYN/ACK that answers it, carry an experimental TCP option that announces haul's
fallback rules. The check spares such a peer. The two options differ in one byte, so a middlebox that echoes unknown options
cannot make Linux pass for haul. Without the option the check applies, which is the safe default.

**Wrong guesses and alternatives.** The bug was first left open, because the two kinds of repetition are the same packets. An
independent review pointed out that the peers differ. Recognizing haul by the MSS and window of its SYN would also cover 0.2.0, but a
middlebox can give Linux those values, and wrong bytes would follow. A mark in the key would cost P3 its entropy.

**What remains.** The stream still fails explicitly if the peer is Linux or haul 0.2.0, if the middlebox also strips the new option, or
if the listener used a SYN cookie. The receiver must then deliver both kinds of repetition, which breaks P1, or refuse both.

**Cost.** 8 bytes in each of two packets of a plaintext stream.

**Test.** `StreamTest.PlaintextDeliversEqualSegmentsWhereDssIsStripped` and `HandshakeTest.AnEchoOfTheFallbackRulesDoesNotCount`.
