# A full replica kept the bytes of a file that was removed in its absence

**Found by** an independent test of the core, `core/full_replica_keeps_removed_bytes.py`:
the server stayed full and unready after its start.

**Cause.** Its catch-up ended at the first page with a refused merge, and so never read a tombstone on a later page.

**Fix.** The pass continues, but does not count as complete.
[The related bug](full_cluster_refuses_removal_after_restart.md) has the detail, the cost and the remaining limits.

**Test.** `FullClusterTest.FullReplicaStaysStaleUntilATombstoneOnALaterPageFreesSpace`.
