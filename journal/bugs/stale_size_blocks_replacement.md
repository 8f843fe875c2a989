# The size of bytes on a replaced disk blocked a later replacement

**Found by** an independent test of [the wait for a silent leaving server](handoff_drops_bytes_of_silent_server.md). Release 0.2.0 has it too.

**How it showed.** A server alone stored the tail of an unfinished upload, and its disk was replaced. When a replica of that file
died later, its replacement did not finish until `remove --lost`, the truck's return, or the removal of the file.

**Cause.** The version's state keeps the tail's size. A query drops that size only if every source answers, and nothing kept that decision.
So the dead server might have had the last copy of committed bytes.

**Fix.** When a repair finds the bytes on no source, the replica makes a quorum read. If that requires no more than it stores, it notes this in memory and says so in its
replies. The handoff's check treats two such replicas like two that never acknowledged the size. Queries ignore the note. The restart of any source repeats the read,
since it may have returned with its former disk.

**Rejected.** Committing the lower size. States only grow, and a stored decision would outlive a restore, or the return of the disk.

**Cost.** One field in a reply, absent unless a size was dropped, and one quorum read for each such version after a restart of a replica.
The wait remains if a surviving replica runs 0.2.0 or has restarted since the other's death, or if that death precedes the read.

**Test.** In `LastCopyOfTailTest`, `SizeFromAReplacedDiskDoesNotBlockALaterReplacement` and `SizeFromAReplacedDiskIsDroppedAgainAfterARollingRestart` were seen to fail
without the fix, and `DroppedSizeCountsAgainOnceTheReplacedDiskReturns` without the repeated read. `DroppedSizeCountsAgainOnceTheTailIsCommittedAgain` checks that the wait returns.
