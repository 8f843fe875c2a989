# A torn line of access.log corrupted the next entry

**Found by:** independent test of the fixes to fleet control

**How it showed:** fleet/full_disk_corrupts_next_access_log_entry.py. After a full disk, a removal was in a line that is not
JSON.

**Cause:** Entries were appended to the fragment that the failed write had left.

**Fix:** A batch begins with a newline if the file does not end with one.

**Cost:** One read of a byte per batch.

**Test:** `test_entry_after_a_torn_line_has_its_own_line` in tests/test_access_log.py.
