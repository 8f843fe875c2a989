# Erasure kept every object after a move

Found by an independent test of the operator's procedures. A scratch server had claimed the new location, so the cluster took its own keys for another's.

Cause, fix and cost: [archive_agreement.md](../archive_agreement.md).

Tests: `ArchiveVerificationTest.AnOwnerWithExportsDoesNotUseAnotherClustersLocation`, and the script of this name.
