# A request answered "no match" for an unreadable directory

**Found by:** independent test of fleet control

**How it showed:** fleet/request_ignores_unreadable_directory.py: exit code 3.

**Cause:** A scan with unreadable or stalled directories counted as complete.

**Fix:** If the pattern could match below such a directory, the request ends with one more unsaved file, so `--wait` exits
with 1. The truck's last error names the directory.

**Rejected and remaining:** Keeping the request open would block `--wait` for 30 days. A new field of the report would be
ignored by older servers, which would still say "no match".

**Cost:** While a directory is unreadable, every request without a slash exits with 1.

**Test:** `RemoteControlTest.UnreadableDirectoryThatCouldMatchCountsAsAnUnsavedFile`.
