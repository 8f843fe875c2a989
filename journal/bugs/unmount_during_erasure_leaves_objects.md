# An unmount during an erasure left objects

**Found by** an independent test of the core.

**How it showed.** With 25 short unmounts during the erasure of 6,000 files, `erase` exited 0, and 1 to 6 objects stayed.

**Cause.** A deletion that had passed its mount check took `ENOENT` from the empty mount point for success. For the fix, see
[unmount_during_export_creates_false_archive](unmount_during_export_creates_false_archive.md).

**Test.** `DirectoryTargetTest.FinishesARequestInTheDirectoryThatItChecked`.
