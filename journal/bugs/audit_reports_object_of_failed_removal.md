# The simulation's audit reports the object of a removal that has failed

**Found by** `haul stress agent --seed 1173` at 2550c00b: "file-23 is not listed, but has object". The seed passes at 5fbf44b1, where its schedule differs.

**Cause,** from a trace of the removals' errors. A `send` opened a new attempt of the version at 18.16 s, just before the removal freed the earlier one,
and never sent a byte. At 18.50 s the removal failed with "object ... remains, since the file is being sent again; repeat the removal",
[as designed](removal_succeeds_after_new_attempt.md). The simulated operator did not repeat it, and `find_export_deficit()` accepts no object of an
unlisted version.

**Fix.** [Every removal now commits an intent](../deletion.md) and then reads the version. An attempt that it sees cancels it, so the version stays
listed with its object. Any later attempt sees the intent and never relies on the object, so the purge deletes it, whether or not that attempt ends.

**Rejected.** A simulated operator that repeats the removal would have hidden an object that real operators are left with.

**What remains.** A tombstone of 0.2.1 has no intent, and its object still waits for a repeated removal.

**Test.** `PurgeTest.DeletesTheObjectOfAnAgreedRemovalBesideALaterAttempt`. The seed's schedule has changed again.
