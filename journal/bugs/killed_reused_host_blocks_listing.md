# A reused host that was killed after its refill blocked `list`

**Found by** an independent test of [an earlier fix](reused_host_blocks_list_on_every_server.md), which had recorded this case as its cost. After a kill between the end of the catch-up and the marker's write, `list` exited with 75 on every server.

**Cause.** The disk durably stopped being blank, but the verdict that the marker's cluster id was foreign existed only in memory.

**Fix.** The same write stores that id. A flag would also have excused any later marker.

**Cost.** One field in the cluster metadata, which release 0.2.0 skips.

**Test.** `CatchUpTest.RefilledHostRestartsWithTheMarkerOfAnotherInstallation`.
