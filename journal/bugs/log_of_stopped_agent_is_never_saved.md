# A log that began and was rotated during a stop was never saved

**Found by:** an independent test of the journal's known issues

**How it showed:** The previous log had been saved and deleted. There was no gap record.

**Cause:** No captured byte showed the rotation, so nothing searched for its copy.

**Fix:** See [the search for copies](../copies-outside-the-spool.md#a-log-without-bytes-at-its-name).

**Cost:** A listing of the files near the spool after each start, and after a rotation that leaves the log empty or absent.

**Test:** `AbsentLogTest.LogThatIsRotatedDuringAStopIsSavedOnce`, and the reproduction `log_of_stopped_agent_is_never_saved.py`.
