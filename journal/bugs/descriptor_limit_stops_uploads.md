# Waiting logs used up the descriptors

**Found by:** an independent test of the agent

**How it showed:** With a hard limit of 4,096, about 2,000 waiting generations stopped all uploads.

**Cause:** The limits on generations, possible copies and retained logs ignored `RLIMIT_NOFILE`.

**Fix:** Generations take at most 5/8 of the descriptors, and the other two lists 1/16 each.

**Cost:** With that limit, 1,280 generations wait; further logs are ordinary files.

**Open:** A start still opens every capture and its source, so a backlog that 0.3.0 has left, or a lowered limit, can exceed it.

**Test:** The reproduction `descriptor_limit_stops_uploads.py`.
