# An archive's second cluster did not recognize it

**Found by** an independent test of the connectors, `connectors/second_cluster_is_not_rebuilt.py`.

**How it showed.** After the loss of all disks, `get` exited 3.

**Cause.** See [single_server_takes_cluster_id](single_server_takes_cluster_id.md).

**Test.** `ArchiveIdentityTest.ClusterFindsItsIdAmongOthersByItsOriginOrItsMembers`.
