# An unmount during an export created a false archive

**Found by** an independent test of the core.

**How it showed.** `umount --lazy` left `.haul` in the empty mount point. Servers that later started on empty disks before the mount rebuilt
their index from it, and `get` of an exported file exited 3.

**Cause.** The mount check and the operation resolved the path separately.

**Fix.** Each request opens the directory once, and both resolve their paths through that descriptor, as `/proc/self/fd/N/`.

**Rejected.** A second check after the operation cannot undo a write, and misses an unmount that a mount follows.

**Cost.** Three system calls for each request. `trust_directory` now needs `/proc` too. A `.haul` that an earlier release left in a mount
point looks like a confirmed archive, and must be deleted by hand.

**Test.** `DirectoryTargetTest.FinishesARequestInTheDirectoryThatItChecked`.
