# A request succeeded without a log's last lines

**Found by:** independent test of fleet control

**How it showed:** fleet/request_misses_last_log_lines.py.

**Cause:** A log counted as caught up by a size that was read before the request arrived.

**Fix:** Only an inspection that began after the arrival counts.

**Cost:** Such a request may take a second longer.

**Test:** `RemoteControlTest.RequestForAnOpenLogCoversTheLineJustBeforeIt`.
