# Skipped time inside an operation fails retention seeds (open)

**Found by** `haul stress retention`, seeds 5274 and 5670, before deletions moved to the replicas. Neither loses data or deletes early.

| Seed | Report | Trace |
|---|---|---|
| 5274 | Retention has kept a file | The last skip, of 49 hours, fell between `update_root()` and `commit_root()`. A root's time is fixed when its update starts, and its age starts at its commit, so the catalog lost those hours, and the deletion is late by as much |
| 5670 | A deleted file has an object | A PUT that had timed out took effect on day 377; the others of that key had ended by day 155. The record had left the index by then, so no purge followed |

Each needs one request that lasts for days, which only the skip produces. In reality a root update loses its own duration of age, and a purge is repeated for a day.

**Options.** The committed root could start with the age that its update took. The simulation could apply timed-out requests before it skips, but that weakens it, and needs an independent check.

**Test.** None: the schedules of these seeds change with the code.
