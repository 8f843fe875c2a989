# A temporary copy with an old date was uploaded before its rename

**Found by:** independent test of the agent

**How it showed:** agent/part_file_with_old_time_is_uploaded.py, with `cp -p`.

**Cause:** The hour counted from the modification time, which the writer may set.

**Fix:** It counts from the later of that and the change time.

**Cost:** A rename or `chmod` restarts the hour. FAT has no change time, and still waits only 2 s for such a copy.

**Test:** `AgentTest.TemporaryCopyWithAnOldDateWaitsForItsRename`. `AgentTest.TemporaryFileIsUploadedOnceItIsAnHourOld` and
`test_saves_an_abandoned_temporary_file_unless_it_is_listed` aged their files by `utime`, and now advance the agent's clock
by the same amount.
