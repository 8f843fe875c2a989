# A log with a numbered name was taken for the copy of another

**Found by:** independent test of the agent

**How it showed:** agent/numbered_log_is_saved_under_other_name.py. The records of `can-2.log` became a version of `can.log`.

**Cause:** After its truncation, `can-2.log` was identified anew, and its header matched the truncated `can.log`.

**Fix:** A log that is truncated at its own name is never a copy. Any other file with such a name must have the hashed bytes.

**Cost:** None.

**Test:** `FollowTest.TruncatedLogWithANumberedNameIsNoCopy`.
