# `archive verify` passed an object with altered bytes and an unchanged ETag

**Found by** a review of the recorded limits.

**How it showed.** The command exited with 0, and `get` with 1.

**Cause.** In S3 it compared only the size and the ETag.

**Fix.** In a round that an operator has started, each truck's first replica reads every object that is not cold. An object that stays
unreadable for about two minutes while the archive answers is a defect, so it cannot make the round endless. Its loss is not recorded.

**Cost.** The command downloads the archive once.

**Rejected.** The scrub still compares sizes and ETags. Reading at `scrub_rate` would download 54 TB per server and month, and delay the
report of a missing object in a large archive by months.

**Test.** `ArchiveVerificationTest.FindsAlteredBytesUnderAnUnchangedTagAndAcceptsAColdObject`,
`ArchiveVerificationTest.ObjectThatStaysUnreadableEndsTheRound`, `recorded/scrub_misses_corrupt_object.py`.
