# Skipped time inside an operation failed retention seeds

**Found by** `haul stress retention`, seeds 5274 and 5670, before deletions moved to the replicas. Neither loses data or deletes early. Each needs one request that lasts for days, which only the skip
produces. Both seeds draw other schedules at b9858b2d, and pass there without a fix.

## A root update lost its duration (fixed)

In seed 5274, retention kept a file. The last skip, of 49 hours, fell between `update_root()` and `commit_root()`. A root's time is fixed when its update starts, and its age started at its commit,
so every entry of the catalog lost those hours, and its deletion was late by as much.

**Fix.** The server that wrote the root object merges the update's duration into the root's age, if it exceeds a second. A root that it only found gets none, since that one's time may have been fixed later.
So a server that stops between the two steps still costs the time until another one commits its root. That can only delay a deletion.

**Test.** `CatalogTest.ASlowRootUpdateLosesNoAge`: after 15 minutes with one PUT of 10, the age was 5 minutes.

## A write outlasts every purge (open)

In seed 5670, a deleted file had an object. A PUT that had timed out took effect on day 377; the others of that key had ended by day 155. The record had left the index by then, so no purge followed.

A request cannot be recalled, and a DELETE cannot affect a later PUT. Any finite number of purges can therefore be outlasted. The scrub repeats each purge once, and so does the pass that moves a tombstone
to the segments, by default after a day. `haul archive verify` repeats them all. Repeating them in every scrub would cost requests for every file that was ever deleted.

The simulation could apply timed-out requests before it skips, but that weakens it, so it does not.

**Test.** `CatalogTest.AWriteThatOutlastsEveryPurgeLeavesNoObject` is an expected failure.
