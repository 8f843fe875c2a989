# A plaintext stream delivers a rewrite that keeps the checksum (open)

**Found by.** The random simulation (RT4; `recorded_truck/plaintext_delivers_swapped_words.py`).

**How it showed.** Behind `swap_words`, 84 of 3,000,000 bytes were wrong, and both ends exited 0.

**Cause.** The only check of a plaintext mapping is the 16-bit sum of RFC 8684, which does not depend on the order of words.

**Fix.** Only in part. A plaintext receiver now compares each mapping with the copies that it holds out of order, and fails the
stream if they differ. The script still shows the bug, since most bytes arrive once.

**Why it stays open.** The packets of stream A after the swap are exactly the packets of a sender whose application wrote the
swapped stream B. No receiver can refuse the first and accept the second. A stronger check needs a cooperating sender, but a
plaintext stream exists for peers such as Linux. Between two haul hosts, TLS is that check, and the default.

**Cost.** One binary search for each stored mapping of a plaintext stream. A conflict fails the stream even if the first copy was
intact.

**Test.** `FallbackScriptTest.TwoDifferentCopiesWithOneChecksumFailTheStream`; `ConflictingCopyScriptTest`, for both roles with two subflows;
`test_plaintext_detects_swapped_words`.

`ConflictingCopyScriptTest` supersedes the independent test's script `transport/receiving.py first_copy_is_kept`. That script expects
the first copy, as RFC 8684 section 3.3.1 recommends. Only an authenticated stream still delivers it; plaintext
[deviates](../../docs/protocol.md#deviations-from-the-rfcs).

An independent review found the argument sound for peers that follow the RFCs.
