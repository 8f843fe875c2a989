# Returning servers undid a hold and a removal

Found by an independent test of the operator's procedures. Servers with a newer map returned to a restored cluster, whose disks then erased their holds and tombstones.

Cause, fix and cost: [restore_across_growth.md](../restore_across_growth.md).

Tests: `RestoreAcrossGrowthTest.RecordsWithoutBytesReachTheNewReplicas`, and the script of this name.
