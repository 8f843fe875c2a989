# An idle single server joined a cluster

Found by an independent test of the operator's procedures. All its records were in the catalog, so its store looked empty, and its files then gave exit code 75.

Cause, fix and cost: [restore_across_growth.md](../restore_across_growth.md).

Tests: `SingleServerDirectoryTest.ACatalogRootKeepsItOutOfACluster`.
