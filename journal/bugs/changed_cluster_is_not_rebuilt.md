# A cluster that had added a member did not recognize its archive

**Found by** an independent test of the connectors, `connectors/changed_cluster_is_not_rebuilt.py`.

**How it showed.** After the loss of all disks, `get` exited 3.

**Cause.** See [single_server_takes_cluster_id](single_server_takes_cluster_id.md).

**Test.** `ArchiveIdentityTest.ClusterFindsItsIdAmongOthersByItsOriginOrItsMembers`.
