# Gap records exhausted the quota

**Found by:** an independent test of the agent

**How it showed:** 600 truncations with 120 kB of data used up 10 MB after 110 versions. They now use 1.7 MB.

**Cause:** A saved gap record has no capture, so its record was retired as that of a missing file. That discards the ordinals of all later ones, which were opened again each time.

**Fix:** `Remover::retire_record()` takes the reason, and erases the record of a saved file plainly. That also covers saved logs without a capture.

**Open:** By reading, a backlog of saved logs that cannot be deleted still reopens the later ones, through `mark_superseded()`.

**Test:** `FollowTest.BacklogOfGapRecordsTakesOneOrdinalEach`, and the reproduction `gap_records_exhaust_quota.py`.
