# An unset clock makes the newest files the first to be deleted

**Found by** an independent test of the agent.

**How it showed.** `min_free_space` deleted 6 of 8 new clips dated 1970, and none of 8 that were a week old.

**Cause.** The reclaimer sorted by the raw date.

**Fix.** An expendable file that is dated before 2001, or by a clock that is evidently slow, gets the stored time of the scan that has found it, from a trusted clock or its lower bound. The files of one scan share that time, so their own dates order them; a time for each file would have ordered them as their directory does. The persistent age was rejected, since it changes between the measurement and the deletion. Cost: one entry in the state for each such file. They still overtake others in the upload queue, which loses nothing.

**Test.** `SpaceTest.FileOfAnUnsetClockIsAsOldAsItsDiscoveryAlsoAfterARestart`, and `tests/reproductions/agent/unset_clock_deletes_newest_files.py`.
