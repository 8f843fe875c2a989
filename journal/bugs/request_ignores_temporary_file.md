# A request answered "no match" for a temporary file

**Found by:** independent test of fleet control

**How it showed:** fleet/request_ignores_temporary_file.py. The listing omitted a closed `*.part` file, and `request --wait`
exited with 3.

**Cause:** Listings and requests skipped files with a temporary name.

**Fix:** They are listed, and a request waits until they are renamed or have settled. They still do not count as the oldest
waiting file.

**Cost:** A request that matches an abandoned temporary file lasts up to an hour.

**Test:** `RemoteControlTest.RequestWaitsForATemporaryFile`.
