# The simulation's audit reports the object of a removal that has failed

**Open,** in the simulation. No data is lost, and no answer is wrong.

**Found by** `haul stress agent --seed 1173` at 2550c00b: "file-23 is not listed, but has object". The seed passes at 5fbf44b1, where its schedule differs.

**Cause,** from a trace of the removals' errors. A `send` opened a new attempt of the version at 18.16 s, just before the removal freed the earlier one,
and never sent a byte. At 18.50 s the removal failed with "object ... remains, since the file is being sent again; repeat the removal",
[as designed](removal_succeeds_after_new_attempt.md). The simulated operator did not repeat it, and `find_export_deficit()` accepts no object of an
unlisted version.

**Options,** neither of them built. The simulated operator repeats a removal that fails in this way, or the servers finish it once the attempt is abandoned.
