# A kill after a suspension skipped a generation

**Found by:** an independent test of the journal's known issues

**How it showed:** The log between two renames was never saved.

**Cause:** No captured byte showed the rotation, so nothing searched for its copy.

**Fix:** See [the search for copies](../copies-outside-the-spool.md#a-log-without-bytes-at-its-name).

**Cost:** A listing of the files near the spool after each start, and after a rotation that leaves the log empty or absent.

**Test:** The reproduction `kill_after_suspension_skips_generation.py`.
