# Concurrent downloads exhausted the replicas' memory

**Found by** an independent test of the limits.

**How it showed.** Five bulk downloads through a server that was no replica took a replica past 6 GiB.

**Cause.** Replies overflowed the peer queue. Each dropped frame made the reader repeat all requests, and the replica read each duplicate into a new buffer.

**Fix.** A replica has a window for each peer, and ignores duplicates. [Options, numbers and costs](../response-memory.md).

**Test.** `NodeTest.AReplicaReadsForAPeerWithinAWindowAndIgnoresDuplicates`, and the script of this name.
