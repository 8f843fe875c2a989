# Removed servers outvoted the members' clocks

**Found by** an independent test of the core. Release 0.2.0, which dates a file by the entry server alone, does not have it.

**How it showed.** After a migration from four servers that were two days slow to three correct ones, a new file was dated two days back, although the old servers
were removed and stopped. After a reboot, `erase --older-than 1d` deleted it.

**Cause.** The median counted every peer link. A link outlives its server's membership, and extrapolates its last reading without a limit.

**Fix.** Only peers that count for a majority of the map vote, so neither drained nor removed ones do.

The same mistake made a removed server of release 0.2.0 prevent [skipping an unreadable copy](damaged_uncommitted_copy_blocks_handoff.md) until the receiver restarted.
It now counts only until 30 s after its last frame.

Code review found that drained servers also voted in the clock of reports and requests. They no longer do (`test_drained_servers_outvote_no_member`, seen to fail without that).

**Failed attempt.** Using the link's silence for that: nobody pings a removed server, so it never becomes silent.

**Cost.** A running drained server or spare no longer breaks a tie between the members' clocks; the later clock then applies.

**Test.** `CompletionTimeTest.DrainedAndRemovedServersOutvoteNoMember` and `LastCopyOfTailTest.RemovedPeerThatIgnoresFormerHoldersDelaysTheDrainOnlyWhileItRuns`,
both seen to fail without the fix.
