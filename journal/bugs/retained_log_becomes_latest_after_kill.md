# A saved log that could not be deleted became the latest version after a kill

**Found by.** `haul stress chunks --seed 1029` at about dd5c49d5. Chunks are not involved, and later changes have moved the seed's schedule.
Release 0.2.1 has no captures.

**How it showed.** `get` returned a rotated generation of `engine.log` (23,310 bytes), although its successor (7,153 bytes) had completed.
The successor was still stored under its id.

**Cause.** Traced with breakpoints in that run, in which the agent could not remove files:

1. The rotated log was saved. `LogTransfer::retain_file` moved its record from the capture's path to the log's, marked the record superseded, and
   requested the removal of the capture. Only then does a job erase the capture.
2. The superseded record no longer delayed the successor's Seal. `supersede_predecessors` should have, but it skipped each generation with
   `is_removed`, which is set when the removal is requested. The successor completed, and its own capture and record were erased.
3. The agent was killed before it had erased the first capture, which had no superseded mark either.
4. The next run loaded that capture. No record had its path, and `find_stored_record` rejects the record of the source once that has a successor.
   The capture thus got a new record, id and ordinal under `engine.log`. A new record needs no order check.

An ordinary removal has no such window, since the record delays later Seals until the capture is gone.

**Fix.** `supersede_predecessors` also waits for the running removal of an earlier capture, and the end of that job notifies the later generations.
This restores the function's stated contract, and changes no rule of ordinals.

**Rejected.** Marking the capture that is being removed: after a kill it would be saved again under its rotated name. Moving the record only after
the removal: a kill between the two would leave the log without a record, with the same result.

**Cost.** After a retained log, the successor's Seal waits for one more job.

**A duplicate.** A kill after step 1, before the capture was erased, still saved the log a second time. The retained record now
[names its capture](undeletable_capture_becomes_latest.md).

**Test.** `SlowRemovalTest.RetainedLogStaysBehindItsSuccessorAfterAKill`: without the fix, 5 of its 30 rotations return the older log.
`RetainedLogIsSavedOnceAfterAKillBeforeItsCaptureIsErased` had 10 duplicates in 30 rotations.
