# A log that was updated in place was uploaded again without bound

**Found by:** independent test of the agent

**How it showed:** A recording of 4 MB whose writer updated a header cost over 80 MB in 20 s, and an open SQLite database of 6.9 MB up to 154 MB.
The recording also never got a backup during an outage, and `request --wait` reported it as lost.

**Cause:** A regression of [the detection of regrown logs](regrown_log_is_not_uploaded.md) (ddf9affa). Any growth with a changed head and sample
counted as a truncation, however often. A sample at offset 0 also stayed there after each such restart, so it always contained the header.

**Fix:** The log must also grow with a constant head, which a writer that updates it at each write never shows. A second change of the head
of a log above 1 KiB disables the detection for that wait, and each restart takes a new sample. The detection applies only up to 64 KiB, which bounds every wrong result.

**Rejected:** Undoing ddf9affa would lose a generation of a quiet log again. Moving the sample alone does not help a database.

**Cost:** The earlier bug is open again above 64 KiB. A regrown log is uploaded only from its next append on.

**Test:** `FollowTest.SmallLogWhoseHeaderChangesWithEachWriteWaitsUntilItIsClosed` and `LargeLogThatIsUpdatedEverywhereWaitsUntilItIsClosed`,
which fail without the fix.

**Also shown by** `agent/header_update_prevents_backup.py`, `agent/header_update_restarts_upload_at_each_poll.py`, `agent/request_reports_intact_log_as_lost.py`.
