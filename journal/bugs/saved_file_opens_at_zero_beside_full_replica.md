# A saved file that is sent again opens at offset 0 beside a full replica (open)

**Found by** `haul stress retention --seed 93` at d58d553d, before any deletion. Replay it at that commit.

**What the trace shows.** Two replicas complete a file while the third is down. All lose power, and one of the two stays down. The other has failing syncs and then a
full disk. A second `send` is told offset 0, sends the 21 kB again, and completes. No byte is lost, but invariant 8 of `docs/versions.md` expects the committed offset.

**Cause.** Not traced. The full replica may be unable to store the attempt, so that only the empty one counts.

**Test.** `test_saved_file_opens_at_its_end_beside_a_full_replica` runs that seed. It is not strict, since another schedule can hide the bug.
