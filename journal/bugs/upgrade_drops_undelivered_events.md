# The upgrade from 0.1 marked pending events as delivered

**Found by** an independent test of the operations, `operations/upgrade_drops_undelivered_events.py`.

**Cause.** The same merge: a manifest of format 1 counts as delivered. See
[upgrade_imports_removal_of_other_cluster](upgrade_imports_removal_of_other_cluster.md).

**Test.** `RebuildTest.ReadsAManifestOfFormat1`.
