# An earlier generation continued a truncated log

**Found by:** independent test of the agent

**How it showed:** agent/copytruncate_makes_older_log_latest.py. `get` returned the older generation.

**Cause:** The rotation renamed `.1` to `.2`, which had the same first KiB, claimed the log's record, and kept its name after
the hash differed.

**Fix:** A record stores the log's first modification time, and an older file is no copy. A file that is not newer than the
last write must have the hashed bytes, unless it is shorter than they are.

**Cost:** One appended field. After a backward step of the clock, a copy may be saved under its own path.

**Test:** `FollowTest.EarlierGenerationWithTheSameHeadContinuesNoLog`.
