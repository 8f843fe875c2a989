# A kill just after a truncation discarded the backup

**Found by:** independent test of the agent

**How it showed:** During an outage, `copytruncate` put its copy outside the spool, and the agent got SIGKILL 0.6 s later. The next start
deleted the intact backup in `state_dir/unsent_bytes`. So did a deletion of the log while the agent was stopped.

**Cause:** The pipeline erased the truncated log's record at once, and the service kept it only in memory until its next 1 s timer.
After a start, `UnsentBackups` removes each backup without a record. A deleted log's record never reached `UnsentBackups`.

**Fix:** The record is erased only after its backup has been published, so a start repeats an interrupted publication. A log that the
first scan does not find is handled like a truncated one.

**Rejected:** Publishing every backup that has no record. It would also upload the backups of logs that were saved just before a kill.

**Cost:** The next log of the name completes only after the publication. A kill during it can upload the backup twice. If a log is
compressed while the agent is stopped, its backup is uploaded in addition to the compressed file.

**Test:** `test_unsent_bytes_survive_a_kill_just_after_a_truncation` and `test_unsent_bytes_survive_a_truncation[deletion_after_kill]`,
which fail without the fix, and `FollowTest.RecordOfALostLogSurvivesRestartsUntilItsHandlerCompletes`.
