# A log that waited for a link blocked a later one

**Found by:** independent review of the agent's fixes

**How it showed:** agent/waiting_log_blocks_requested_log.py and agent/waiting_log_blocks_incident_log.py. A requested or
moved log never completed.

**Cause:** A finished predecessor did not count as stalled, even if it had no permitted link.

**Fix:** A predecessor with other links or another priority is superseded too.

**Cost:** As for any superseded log.

**Test:** `FollowTest.LogThatWaitsForALinkBlocksNoLaterVersionWithAnotherRule`.
