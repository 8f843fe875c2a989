# A new host denied files while its archive was unmounted

**Found by** an independent test of the connectors, `connectors/unmounted_archive_is_not_rebuilt.py`.

**How it showed.** `get` exited 3, also after the mount.

**Cause.** See [unmounted_archive_loses_new_upload](unmounted_archive_loses_new_upload.md).

**Test.** `test_empty_disks_wait_until_the_archive_is_mounted`, with one server.
