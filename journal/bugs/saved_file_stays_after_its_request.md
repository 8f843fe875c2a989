# A saved on_request file stayed in the spool

**Found by:** an existing test, once the sync before each Seal had changed its timing

**How it showed:** `RemoteControlTest.CountsOfARequestSurviveAPowerLossAtAnyTimeAfterACompletion` failed in 92 of 120 runs.

**Cause:** After a start, a request whose files were all saved ended with the first scan. A file that had not yet claimed its
complete record was then held again instead of removed.

**Fix:** The end of a request holds no file that has a complete record.

**Cost:** None.

**Test:** That test, unchanged.
