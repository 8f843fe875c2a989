# A PUT that arrived after a removal and a restart stayed for a week

**Found by** an independent test of the connectors, `connectors/late_put_outlives_removal.py`.

**Cause.** The purge was final, although a request cannot be recalled.

**Fix.** A version that was removed before its export had finished stays in the backlog for 5 minutes, which survives a restart, and is
purged again at intervals of up to 30 s.

**Rejected or failed.** Delaying `purged_attempt`: `erase` would list every such version as remaining.

**Cost.** About 15 more purges for each such version.

**What remains.** A later write, or a duplicate of a write that was recorded, still waits for the scrub.

**Test.** `PurgeTest.DeletesAWriteThatArrivesAfterTheRemovalAndARestart`.
