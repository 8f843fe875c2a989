# After the upgrade, an earlier generation continued a log

**Found by:** independent review of the agent's fixes

**How it showed:** agent/upgrade_makes_older_log_latest.py.

**Cause:** A record of release 0.2 had no first modification time.

**Fix:** It takes its last recorded one when it is loaded.

**Cost:** None.

**Test:** `StateStoreTest.RecordOfAnOlderReleaseGainsItsFirstModificationTime`.
