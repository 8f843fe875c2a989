# `haul status` hid a failing retention

**Found by** an independent test of the history's upkeep.

**How it showed.** In a bucket with Object Lock, credentials without the permission to delete kept every expired file, without a warning. In a cluster, only the server that ran a failing pass reported it.

**Cause.** The deletion before the tombstone took every refusal for a lock, which is no failure of retention. The purge after the tombstone already asked for the lock. A peer's summary had no field for the failure.

**Fix.** Both deletions use `classify_refusal`, so the refusal of an unlocked object fails the pass. The summary carries the failure, and each server's status repeats those of its peers. `haul_retention_failing` stays per server.

**Rejected.** Repeating all warnings of the peers: one outage of the archive would print a line for each server.

**What remains.** If the credentials may not read locks either, a refusal still counts as a lock.

**Tests.** The reproductions `status_hides_failing_retention.py` and `status_omits_failing_retention_of_peer.py`, and `FleetViewTest.ReportsTheRetentionFailureOfAPeer`.
