# A removal deleted an object that two clusters shared under release 0.1

**Found by** an independent test of the operations, `operations/remove_deletes_migrated_object_of_other_cluster.py`.

**Cause.** Only the second cluster spared the keys outside its root; the owner's root is the whole archive.

**Fix.** If another cluster has a member or a manifest in the archive, the owner keeps and names the objects of a migrated version.

**Cost.** Two to four listings per purge of a migrated version. In a shared archive, an operator must delete those objects.

**What remains.** A cluster that still runs release 0.1 leaves no sign. The owner may also receive, after its upgrade, a file whose key only
the other cluster has from release 0.1, and delete that key with it. Release 0.1 names no cluster in its keys or manifests, so a second one
looks like the owner's own past. Only keeping every migrated object would be safe, and then `erase` and retention would free nothing from any archive of 0.1.

**Test.** `MigratedPurgeTest.KeepsTheKeysThatAnotherClusterMayShare`. `KeepsTheKeysThatAClusterOfFormat1MayShare` is an expected failure.
