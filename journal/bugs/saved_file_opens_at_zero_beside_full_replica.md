# A saved file that is sent again opens at offset 0 beside a full replica

**Found by** `haul stress retention --seed 93` at d58d553d, before any deletion. The seed later passed by chance.

**What the trace shows.** Two replicas complete a file while the third is down. All lose power, and one of the two stays down. The other has failing syncs and then a
full disk. A second `send` is told offset 0, sends the 21 kB again, and completes. No byte is lost, but invariant 8 of `docs/versions.md` expects the committed offset.

**Cause.** The full replica cannot store the new attempt, so it reports a refusal and holds no byte for that attempt. The entry server still counted it as answering, concluded that no write-back
could reach a quorum, and opened at 0, although the truck's bytes could not commit either.

**Fix.** A replica with a temporary refusal counts as a silent one, so the open waits for it, and fails with that refusal at its timeout.

**Test.** `FullClusterTest.ASavedFileOpensAtItsEndOnceItsOnlyHolderHasSpace`, which replaces the run of that seed.
