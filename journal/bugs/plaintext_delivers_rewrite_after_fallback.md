# A plaintext stream delivers any rewrite after fallback (open)

**Found by.** Code review (RT5; `recorded_truck/plaintext_delivers_rewrite_after_fallback.py`).

**How it showed.** Behind middleboxes that strip options and flip bits, 26 of 3,000,000 bytes were wrong, and both ends exited 0.

**Cause.** After fallback the stream is plain TCP, whose checksum the middlebox recomputes.

**Why it stays open.** With the options stripped, a rewritten segment is exactly the segment of a TCP peer that wrote those bytes.
A check in the payload would be data to every other TCP peer, and one in an option is stripped. Refusing to fall back would end
the bug, but breaks the brief's fallback and every plain TCP peer. TLS, the default, has no such exception.

**Test.** `test_plaintext_detects_a_rewrite_after_a_fallback`.

An independent review found the argument sound for peers that follow the RFCs.
