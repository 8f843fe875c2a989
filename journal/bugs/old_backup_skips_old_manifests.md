# A backup from release 0.1 skipped that release's later manifests

**Found by** an independent test of the operations, `operations/old_backup_skips_old_manifests.py`.

**How it showed.** `get` exited 3 for a file that was exported after the backup.

**Cause.** The pass at a start listed only the manifests of format 2.

**Fix.** A disk without a last manifest key reads those of format 1 first, and records that.

**Cost.** The first start after an upgrade from 0.1 reads all manifests, on each server of the archive's owner, and answers "unavailable"
meanwhile.

**Test.** `RebuildTest.ReadsAManifestOfFormat1`.
