# A reused log file ranked below its predecessor

**Found by:** independent test of the agent

**How it showed:** agent/recycled_log_makes_older_content_latest.py. `get` returned generation 2 instead of 3.

**Cause:** A file that was renamed back to its name restarted under its old record number, which orders it before the later
instances.

**Fix:** A log that two successive inspections find at its name, behind the same later instance, takes a new record. One
inspection is not enough, since it may predate an ordinary rotation.

**Cost:** A log that is renamed back unchanged is uploaded again.

**Test:** `FollowTest.ReusedFileIsTheLatestVersion`.
