# Removing a former holder with an empty disk makes a prefix unreadable (open)

**Found by** an independent test of [the check before a removal](removal_accepts_holder_of_skipped_prefix.md). Release 0.2.0 skips no only copy.

**How it showed.** The drained holder of a skipped tail got an empty disk, and `get --partial` returned the prefix that the replicas store. Its removal still needed
`--lost`, and `get --partial` then exited with 75. No stored bytes are lost.

**Cause.** The holder's shorter size lasts for one query. The version's state keeps the old size, and queries ask no holder outside the map.

**Rejected**, by argument; neither was built. Committing the shorter size: merges keep the larger one, so it needs a new field, and that record would outlive the return
of the former disk. Not counting holders outside the map: a removed holder whose disk recovers, and a removal by release 0.2.0, which checks nothing, would
both make queries return less than was committed.

**Workaround.** Read the prefix before the removal, or leave the drained server running until the file is sent again or removed.

**Test.** The expected failure `LastCopyOfTailTest.PrefixStaysReadableAfterTheRemovalOfAHolderWithAnEmptyDisk`.
