# A clean stop truncated a deleted log that had a backup

**Found by:** independent test of the agent

**How it showed:** With space for one copy of a deleted log of 35 MB but not for two, the log completed without its last 50 kB after
SIGTERM and a restart.

**Cause:** [An earlier fix](killed_agent_loses_deleted_log.md) caused it: the stop wrote a second whole copy beside the backup, and
left the outdated backup when that failed.

**Fix:** The stop extends the backup and compares it with the log. Only a log that was rewritten is copied again.

**Cost:** The stop reads both files instead of writing one.

**Test:** `LogBackupsTest.FinalBackupExtendsTheExistingCopy`.
