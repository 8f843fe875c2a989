# A request whose files were all saved reported a missing one

**Found by:** independent test of fleet control

**How it showed:** "120 of 121 files saved" and exit code 1, in 2 of 11 tries. fleet/saved_request_reports_missing_file.py
does not show it; a unit test that delays one job does.

**Cause:** A scan read a file's stat before its removal, and delivered it after the end of its transfer. The file was queued
and counted again, and the matched count never falls. That this caused the two observations is inferred.

**Fix:** When a transfer ends, the scanner discards what its running job has seen of that file, and observes the path again.

**Cost:** None.

**Test:** `RemoteControlTest.LateObservationOfARemovedFileIsNotCounted`.
