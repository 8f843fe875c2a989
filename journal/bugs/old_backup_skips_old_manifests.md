# A backup from release 0.1 skipped that release's later manifests

**Found by** an independent test of the operations, `operations/old_backup_skips_old_manifests.py`.

**How it showed.** `get` exited 3 for a file that was exported after the backup.

**Cause.** The pass at a start listed only the manifests of format 2.

**Fix.** A single server without a last manifest key compares those of format 1 with its disk. If the disk lacks an attempt or a tombstone,
it waits for `rebuild_index`, or for `cluster_id` if they are another installation's.

**Rejected or failed.** Merging them [lost data](upgrade_imports_removal_of_other_cluster.md) and
[events](upgrade_drops_undelivered_events.md).

**Cost.** The first start of a single server after an upgrade from 0.1 reads all manifests, and answers "unavailable" meanwhile.

**What remains.** A cluster whose replicas are all backups from release 0.1 still needs `rebuild_index`. Its upgrade looks the same as that
of a cluster in a shared archive.

**Test.** `RebuildTest.ReadsAManifestOfFormat1`.
