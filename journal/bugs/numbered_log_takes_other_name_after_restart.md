# After a restart, a numbered log continued another

**Found by:** independent review of the agent's fixes

**How it showed:** agent/numbered_log_takes_other_name_after_restart.py and agent/suffixed_log_takes_other_name.py.

**Cause:** A log that was replaced while the agent was stopped was identified anew, and its header matched the other log's
record.

**Fix:** A file is no copy if a log of exactly its name was last seen at its path.

**Cost:** None.

**Test:** `FollowTest.NumberedLogThatIsReplacedWhileTheAgentIsStoppedIsNoCopy`.
