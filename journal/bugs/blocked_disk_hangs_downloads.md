# A blocked disk made downloads hang

**Found by:** independent test of the core

**How it showed:** core/blocked_disk_hangs_downloads.py. A server with a frozen disk answered no download.

**Cause:** A request waited for its line in access.log without a timeout.

**Fix:** A second thread waits for the writer, and answers 503 after 5 s.

**Cost:** One thread. Such a server serves no download, since it could not record it.

**Test:** `test_blocked_log_makes_a_download_unavailable` in tests/test_access_log.py.
