# A rebuild drops an event that release 0.1 had not delivered

**Found by** an independent test of the connectors.

**How it showed.** The event was retried after the upgrade, but never again after a disk replacement during the same webhook outage.

**Cause.** A manifest of format 1 records no deliveries and counted its event as delivered. The manifest written after the upgrade had the pending
event, but a merge keeps "delivered".

**Fix.** A rebuild restores format 1 last, and does not mark the events that another manifest has as pending.

**Wrong guesses.** The report assumed that no new manifest existed. A first draft asked the replicas for the restored state, but only commits are
guaranteed to work during a rebuild.

**Cost.** A rebuild holds the keys of the migrated versions that had a pending event.

**Test.** `RebuildTest.ReadsAManifestOfFormat1`.
