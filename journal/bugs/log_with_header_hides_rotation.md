# A repeated header hid a rotation

**Found by:** an independent test of the journal's known issues

**How it showed:** A log with only its header was rotated by `copytruncate` during a stop, and the lines of its copy were never saved.

**Cause:** No captured byte showed the rotation, so nothing searched for its copy.

**Fix:** See [the search for copies](../copies-outside-the-spool.md#a-log-without-bytes-at-its-name).

**Cost:** A listing of the files near the spool after each start, and after a rotation that leaves the log empty or absent.

**Test:** `UnreadCopyTest.LogThatRepeatsItsHeaderHidesNoTruncation`, and the reproduction `log_with_header_hides_rotation.py`.
