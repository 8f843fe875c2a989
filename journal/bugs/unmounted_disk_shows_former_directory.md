# An unmounted disk shows the directory that was copied to it

**Found by:** independent test of the operator's tools

**How it shows:** The operator moves a single server to another disk as the manual says: `cp -a`, and a mount at the same
path. The original stays below the mount point. When the disk is later not mounted, the server starts on the original,
is ready, and answers "absent" for every file that was saved since the move.

**Cause:** `DirectoryMarker::find_mismatch` (`src/server/service/directory_marker.cc`) returns at an equal store id,
before it compares the recorded mount point. The start then also overwrites that record.

**Test:** `test_server_denies_no_file_while_its_new_disk_is_not_mounted` in tests/test_moved_data_directory.py.

**Fix.** The mount point is compared first. Moving a directory off a disk that is then unmounted now needs the `rm` that the status names.
