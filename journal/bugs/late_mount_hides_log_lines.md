# A late mount hid the first lines of a log

**Found by:** an independent test of the agent

**How it showed:** The lines that `haul log` wrote before the card was mounted reached no server, and `drain` exited with 0.

**Cause:** The agent starts again on the new file system, and dropped the logs and captures of the covered directory.

**Fix:** `CoveredSpool` moves the captures into the new spool through the old directory's descriptor, and hands the open logs over. They continue as `NAME.ID.deleted`, since generations of two volumes have no order. Each log is deleted below the mount once it is saved. Other unsaved files stay there, and `status` and `drain` report those whose upload had begun.

**Rejected:** A backup of each log, which misses what its writer appends later, and truncated generations. Moving all files, which could delay the start for hours and fill the card.

**Cost:** The start waits for the copy of the captures.

**Test:** The reproduction `late_mount_hides_log_lines.py`.
