# A drain waited for an only copy that could not be read

**Found by** a sweep of 5,000 new seeds, of which only `haul stress cluster --seed 95000099` fails.

**How it showed.** 121 s after the last fault, a drain has not finished. The other three servers report that the leaving server's copy of one
upload gives an I/O error at offset 40,640, and that no other copy has those bytes.

**Cause.** A handoff waited for an unreadable only copy, as for [a damaged one](damaged_uncommitted_copy_blocks_handoff.md). The version was
incomplete. Every server had restarted, so none could tell whether its bytes were committed.

**Failed attempt.** After 13 consecutive read errors, with an answer from every source, skipping a copy that is incomplete or stays on a
replica. It [shortened a committed prefix](drain_of_damaged_last_copy_shortens_prefix.md) and was reverted.

**Fix.** After 13 consecutive read errors, the handoff skips the copy as it does a damaged one, so its size keeps counting.

**Test.** `UnreadableOnlyCopyTest`, `LastCopyOfTailTest`. Seeds 95000099, 120001168 and 120004723 now [draw other runs](../simulation-seeds.md).
