# Deleted logs filled the disk despite min_free_space

**Found by:** independent test of the agent, after public reports about other log shippers

**How it showed:** agent/deleted_logs_defeat_min_free_space.py. The spool was empty, and the logger got ENOSPC.

**Cause:** `SpaceReclaimer` skipped transfers whose file had left the spool, although their descriptors held the blocks.

**Fix:** A finished, expendable log without a link is a candidate. Its transfer is cancelled, and the drop is reported. A log
that was only moved out of the spool frees nothing, and continues.

**Cost:** None.

**Test:** `SpaceTest.DeletedExpendableLogIsReleased`.

It returned in 0.3.0 with another cause: [min_free_space_skips_oldest_logs](min_free_space_skips_oldest_logs.md).
