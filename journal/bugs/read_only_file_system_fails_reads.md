# A read-only file system failed every read

**Found by** an independent test of the core, `core/read_only_file_system_fails_reads.py`: after `errors=remount-ro`, `get` of an intact
file exited with 75.

**Cause.** Each read opens its segment, always with `O_RDWR`.

**Fix.** After `EROFS`, an existing file is opened with `O_RDONLY`.

**Cost.** None.

**Test.** `test_files_stay_readable_after_the_kernel_remounts_the_disk_read_only`.
