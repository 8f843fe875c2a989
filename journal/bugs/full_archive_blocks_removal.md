# Nothing could be removed from a full archive

**Found by** an independent test of the connectors, `connectors/full_archive_blocks_removal.py`.

**How it showed.** `remove` exited 75 and freed nothing.

**Cause.** The tombstone's manifest had to precede the deletion.

**Fix.** If that write fails for lack of space, the purge deletes first, and succeeds only after the manifest. The quota errors of MinIO and
Ceph count as lack of space; they are untested.

**Cost.** If all disks are lost in between, the rebuilt version is reported as lost instead of removed. Its `remove` had not succeeded.

**Test.** `PurgeTest.FreesAFullArchiveBeforeItWritesTheManifest`.
