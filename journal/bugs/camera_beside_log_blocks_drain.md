# A camera beside a log blocked every drain

**Found by:** an independent test of the agent

**How it showed:** While `images/front_N.jpg` appeared each second and `logs/front.log` was followed, `drain` always timed out.

**Cause:** Each image was a possible copy for 3 s, and drains, requests, the cleanup of records and the end of a generation all waited until there was none.

**Fix:** The images are [no longer possible copies](incident_snapshot_is_deleted_as_copy.md). That alone would leave the starvation, so the waiters now consider only the files that existed at the end of the last scan, and a generation only those found within 3 s of the loss of its source.

**Test:** `FollowTest.StreamOfPossibleCopiesDelaysNeitherAGenerationNorADrain`, and the reproduction `camera_beside_log_blocks_drain.py`.
