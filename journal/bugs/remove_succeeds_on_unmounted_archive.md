# A removal succeeded on an unmounted archive

**Found by** an independent test of the connectors, `connectors/remove_succeeds_on_unmounted_archive.py`.

**How it showed.** With `evict = false`, `remove` exited 0 and the object stayed.

**Cause.** The purge needed the mount only for objects that count as copies. See
[unmounted_archive_loses_new_upload](unmounted_archive_loses_new_upload.md).

**Test.** `PurgeTest.FailsWhileAFormerMountIsMissing`.
