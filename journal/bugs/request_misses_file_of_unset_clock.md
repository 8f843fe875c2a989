# `request --since` misses a file that is dated 1970

**Found by** a review of the same fault in holds.

**How it shows.** A truck records an incident before its clock is set. A request for that time reports no match.

**Cause.** `has_matching_dates()` took the date for the recording's end.

**Fix.** A date before 2001 leaves the end unknown. The agent's first observation of an `on_request` file bounds it, so files that it saw before `--since` stay.

**Rejected.** The first observation as the recording's time: a card may be mounted much later. Counting the file as failed: one old file would fail every request, without a cause.

**Cost.** A truck whose clock is never set sends every match that it has recorded since `--since`, and stores an observation for each such file. `get --since` selects these files by their save.

**Test.** `RemoteControlTest.RequestByTimeSelectsAFileOfAnUnsetClockUnlessItWasSeenBefore`.
