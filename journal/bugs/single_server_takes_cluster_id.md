# A new single server adopted a cluster's archive

**Found by** an independent test of the connectors, `connectors/single_server_takes_cluster_id.py`.

**How it showed.** It listed the cluster's files, and its `remove` deleted the only copy of one.

**Cause.** A single server took any id that it found. A cluster compared only the owner's id, and only with a hash of its founding members.

**Fix.** Each server writes `.haul/members/ID/TAG`, where the tag is a hash of its name and peer address, or `single`. A disk without an id
compares every archived id. It adopts one that is configured, is in its directory marker, has its origin, or records all of its members. If
several match, or one matches in part, it waits for `export.cluster_id`.

**Rejected or failed.** Giving such a single server an id of its own: an operator who starts one to read a lost cluster's archive would get
"absent". Matching names alone: staging and production often share them.

**Cost.** One object per member, and a few requests at each start. A new single server in a cluster's archive needs `cluster_id`, as does a
renamed one whose archive only release 0.2.0 has written.

**What remains.** A cluster that keeps no name and address, no marker and no id cannot be told from a new one.

**Test.** `ArchiveIdentityTest.SingleServerTakesOnlyASingleServersId`, `test_a_single_server_needs_its_own_id_in_a_clusters_archive`.
