# Servers that were appended to a static map formed a second cluster

**Found by** an independent test of the operator tools: operations/enlarged_map_splits_cluster.py. Three new servers called files absent that the three old ones held, and saved files that those did not know.

**Cause.** Only a server with a stored map can see that the members changed without a handoff. Three blank replicas became current by merging each other, and the map's `cluster_id` spared them the wait for all members.

**Fix.** Replicas that all have blank disks neither become current nor commit until a majority of the members has stored the map, and every other member has been silent for 3 s without ever showing another map of this cluster.

**Rejected.** A majority alone fails when four servers are appended to three.

**Not covered.** If the new servers are most of the members and of the voters, and reach no old one, they cannot be told from a new cluster that starts without some members.

**Cost.** A new cluster that starts without a member takes 3 s longer, and needs a majority.

**Test.** `StaticMapTest.AppendedServersFormNoSecondCluster`. `AppendedMajorityThatReachesNoOldServerDeniesNoFile` is an expected failure.
