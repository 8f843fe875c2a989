# A single server's rules erased a cluster's files

Found by an independent test of the operator's procedures. A single server whose files had expired replaced a member.

Cause, fix and cost: [restore_across_growth.md](../restore_across_growth.md).

Tests: `SingleServerDirectoryTest`, and the script of this name.
