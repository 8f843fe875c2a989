# A saved and evicted file reopened at offset 0

**Found by** an independent test of the core, in its record of clients' requests. With one replica full and another down, repeating `send` reported `opened` with `committed_offset=0`, and then succeeded.

**Cause.** The full replica reported its refusal while it was still checking the object, although a successful check withdraws it. The entry server then saw no second replica that could come to hold the bytes.

**Fix.** A replica withholds its refusal until that check has ended.

**Wrong guess.** Three drafts of the test passed without the fix, or failed with it. An evicted version needs space only for its record, so the refusal takes a disk that is full but can still write its index.

**Cost.** A full replica's refusal of an evicted version waits for the archive.

**Test.** `ArchiveTest.EvictedVersionOpensAtItsEndWithoutSpaceForItsBytes`.
