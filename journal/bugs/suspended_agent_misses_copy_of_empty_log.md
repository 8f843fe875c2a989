# A suspended agent missed the copy of an empty log

**Found by:** an independent test of the journal's known issues

**How it showed:** The lines that were written and rotated by `copytruncate` during the suspension were never saved.

**Cause:** No captured byte showed the rotation, so nothing searched for its copy.

**Fix:** See [the search for copies](../copies-outside-the-spool.md#a-log-without-bytes-at-its-name).

**Cost:** A listing of the files near the spool after each start, and after a rotation that leaves the log empty or absent.

**Test:** `AbsentLogTest.CopyOfAnEmptyLogDuringASuspensionIsSavedOnce`, and the reproduction `suspended_agent_misses_copy_of_empty_log.py`.
