# A returning former holder ended the handoff of the other copy

**Found by** model checking of `models/only_copy.m`, where it was a `limit` line.

**How it showed.** Two replicas committed a tail and could not read it, so the drain of the first [skipped its copy](damaged_uncommitted_copy_blocks_handoff.md).
Its disk recovered, and it replaced the second before any other replica had fetched the tail. It was then restored from a backup. A read returned 1,000 of
300,000 committed bytes as a success, although the second server still stored them.

**Cause.** The receiver had the bytes, so it needed no repair and reported the end of the handoff. Only a failed repair recorded departing copies. One replica
then stored the tail, and no query counted the second server's copy.

**Fix.** A receiver that is a former holder of a version finishes only once two replicas store its bytes, or it has committed each departing copy as a former holder's.
The model now holds with any disk restored, and fails with `RECORD_ON_RETURN=false`.

**Wrong guess.** That the returning copy had to stay unreadable. Persistent read errors mark a copy as damaged, and its repair then already recorded the other one.

**Cost.** That handoff waits for a silent departing server or replica, until two replicas store the bytes, the file is removed, or the departing server is declared lost.

**Test.** `ReturningHolderTest`; `RestoreOfItsDiskDoesNotShortenThePrefix` was seen to fail without the fix.
