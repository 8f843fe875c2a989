# Replicas of an unsealed upload returned different bytes

**Found by** the developers' model check; recorded_server/forked_replicas_return_different_ranges.py shows it. After an agent's state was restored, one replica held uncommitted bytes where the other two held the committed
ones. That server returned its own, for a range and from offset 0.

**Cause.** A read took the first copy that answered, and checked it only against that copy's own digest.

**Fix.** `read_compared_range()` reads a version without a Seal from two replicas, and asks the third if they differ. Committed bytes are on two replicas, so bytes on which two agree are committed. If only one replica has bytes, the
exported object decides. That replica alone is used only when all others have answered that they have none.

**Rejected.** Comparing digests in the quorum works only at equal sizes, which a growing upload rarely has.

**Not covered.** The differing copy stays until a Seal selects the content, so such a version has two good copies. If one of them is then lost, repair [takes the longer content](repair_copies_uncommitted_fork.md).

**Cost.** A partial read transfers each range once more between servers. With one replica down and a second damaged, it is unavailable.

**Test.** `ForkTest.QueryReturnsOnlyTheCommittedContent`.
