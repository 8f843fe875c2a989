# Restored disks ignore a root that follows the copied checkpoints

**Found by.** Independent test of restores and rebuilds.

**How it shows.** The data directories are backed up. The running archive is then copied as [the manual](../../docs/operations.md#backup-and-restore) said: the
checkpoints first, and everything else after a further checkpoint. Both are restored. `get` exits with 3 for files that the copy's catalog has. If the later
root has replaced the earlier one's segment, reads find those files, but `send` can get an ordinal that the catalog already has: it exits with 0, and `get`
keeps returning the earlier version. `archive verify` exits with 0. A rebuild on empty disks is correct.

**Cause.** The disks have every root of the copied checkpoints, so `IndexRebuild::search_roots` takes the start for a reboot and lists no roots. The manifests
of the later root's entries were deleted before they were copied.

**Test.** `test_restore_denies_no_file_of_a_root_that_follows_the_checkpoints`.

**Fix.** Every disk that may be a backup lists the catalog, and reads the roots that no checkpoint names. That deletes the guess of `lacks_root`.

**Cost.** After a reboot of all servers, one listing for each 1,000 objects of the catalog, and a read only for a root that follows the checkpoints.
