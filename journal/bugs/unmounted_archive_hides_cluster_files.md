# A cluster created a new id in an empty mount point

**Found by** an independent test of the connectors, `connectors/unmounted_archive_hides_cluster_files.py`.

**How it showed.** `get` exited 3, and `rebuild_index` found no manifest.

**Cause.** See [unmounted_archive_loses_new_upload](unmounted_archive_loses_new_upload.md).

**Test.** `test_empty_disks_wait_until_the_archive_is_mounted`, with three servers.
