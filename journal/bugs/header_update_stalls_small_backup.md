# An updated header stopped a small backup

**Found by:** independent test of the agent

**How it showed:** A log of 16 kB had an updated header. `copytruncate` with its copy outside the spool lost 100 lines that were 7 s old.

**Cause:** Each extension requires that the log still has the backup's last 64 KiB. In a smaller backup these include the header, so ten
extensions failed before the backup was replaced.

**Fix:** An extension compares only bytes of the log's second half.

**Cost:** The backup keeps its first header. If a truncated log regrows with the same second half, later bytes may follow in that backup.

**Test:** `UnsentBackupsTest.UpdatedHeaderDoesNotStopTheExtensionOfASmallBackup`, which fails without the fix.
