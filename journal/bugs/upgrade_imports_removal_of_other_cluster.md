# The upgrade from 0.1 merged another cluster's tombstones

**Found by** an independent test of the operations, `operations/upgrade_imports_removal_of_other_cluster.py`.

**Cause.** The first fix of [old_backup_skips_old_manifests](old_backup_skips_old_manifests.md) merged the manifests of format 1, which name
no cluster. No release had this.

**Fix.** A disk with history never merges them without `rebuild_index`.

**Test.** `RebuildTest.ReadsAManifestOfFormat1`.
