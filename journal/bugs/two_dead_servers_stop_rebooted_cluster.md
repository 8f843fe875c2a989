# Two dead servers stopped every truck after a power failure

**Found by** an independent test of replication under faults, `record/two_dead_servers_stop_rebooted_cluster.py`: four of six servers returned, and refused all trucks with "rebuilding the index".

**Cause.** After a reboot, a server had to commit every unread manifest entry and every catalog root, also of trucks with two dead replicas. One server that is still reading suspends all.

**Fix.** A disk with history no longer fails on such an entry. A replica stores it on its own disk, and the stream's cursor stays behind it. The other replicas become current only by merging
from that one, and read the manifests themselves unless two sources are checked. An empty disk, a requested rebuild and the manifests of 0.2.1 still need each commit.

Rejected: tracking the check and the suspension by partition, which would add a partition list to every frame.

**Cost.** Each batch of entries without a quorum still waits for its timeout of 5 s.

**Tests.** The script, `models/rebuild.m` (`UNCOMMITTED_IS_STORED`) and `RebuildTest.AMemberWithHistoryNeedsAQuorumOnlyForItsOwnTrucks`.
