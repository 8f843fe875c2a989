# A log that regained its size within one poll was not uploaded

**Found by:** independent test of the agent

**How it showed:** A quiet log with `O_APPEND` had one line, and got another just after `copytruncate` with its copy outside the spool.
None of its next 100 lines was uploaded, and the next rotation lost them. 0.2.0 has the bug too.

**Cause:** As [without `O_APPEND`](truncation_without_append_stops_uploads.md), no poll saw a smaller size, so the agent took the truncation
for a write below the sent length, and waited for a close. That fix recognized only zeros.

**Fix:** Each poll also reads a KiB from the middle of the log. The wait ends once the log has grown, and both its head and that sample differ.

**Rejected:** Ending the wait after a timeout would send a recording again after each update of its header.

**Cost:** One more read for each poll. A log whose writer updates a header can leave a partial version for each update while it is below 2 KiB or so.

**Test:** `FollowTest.LogThatRegrowsWithinOnePollIsFollowedWithoutACopy`, which fails without the fix, and
`GrowingLogWithUpdatedHeaderIsNotTakenForATruncatedOne`.
