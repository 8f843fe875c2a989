# A rotated log was deleted with unsaved bytes

**Found by:** independent test of the agent

**How it showed:** agent/rotated_log_is_deleted_with_unsaved_bytes.py. A preallocated log was written and rotated while the
agent was stopped; its old content completed, and the file was deleted.

**Cause:** A file that claimed a record as a copy replaced the record's stat but kept `is_stat_proof`, so the bytes before
`resume_state` were not read again.

**Fix:** Replacing the stat clears the proof.

**Cost:** A copy is always hashed from its start.

**Test:** `FollowTest.PreallocatedLogThatIsWrittenAndRotatedWhileTheAgentIsStoppedIsReadAgain`.
