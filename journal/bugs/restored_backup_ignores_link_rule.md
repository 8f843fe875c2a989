# A restored backup ignored the rule of its log

**Found by:** independent test of the agent

**How it showed:** After SIGKILL, the backup of an `unmetered_only` log was sent on a metered link if it was unfinished, or shorter than
the upload. The backup of a log with a base name of 229 bytes did not continue it. A backup in a renamed directory was never
removed, and the next process uploaded it.

**Cause:** [An earlier fix](killed_agent_loses_deleted_log.md) caused it. A backup that continued no record had the rule of its own
name. The match with a record ignored that long names are shortened, and the removal used the backup's first path.

**Fix:** Every backup's name holds its record's number, and one function makes that name for the writer and for the match. A backup
that cannot continue its record takes that record's rule. The removal uses a descriptor of the directory.

**Cost:** One descriptor for each backup.

**Test:** `test_restored_backup_has_the_rule_of_its_log` and `LogBackupsTest.BackupInARenamedDirectoryIsRemoved`.
