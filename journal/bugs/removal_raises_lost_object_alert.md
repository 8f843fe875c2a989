# A removal during the scrub counted as a loss

**Found by** an independent test of the connectors, `connectors/removal_raises_lost_object_alert.py`.

**Cause.** The scrub used a record from before the tombstone.

**Fix.** A loss is counted and logged only if the committed state then leaves the object uncovered, or cannot be read.

**Rejected or failed.** Reading before the loss is committed: the read may need a repair that waits for the check.

**Cost.** One read per missing object.

**Test.** `ObjectReadTest.CountsNoLossForAnObjectThatWasRemovedMeanwhile`.
