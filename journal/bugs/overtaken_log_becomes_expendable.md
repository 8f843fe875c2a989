# A log that lost its name lost its rule

**Found by:** independent review of the agent's fixes

**How it showed:** agent/overtaken_log_becomes_expendable.py and agent/olddir_copy_is_deleted_as_expendable.py. Protected
logs were deleted unsaved. Two earlier fixes had opened these paths.

**Cause:** A superseded log, or a copy without the hashed bytes, became a plain file under the rule of its rotated path.

**Fix:** Its new record stores the log's name. A superseded log keeps that whole rule; a file that may be a copy keeps only
the protection, since it may be unrelated.

**Cost:** Two appended fields.

**Test:** `FollowTest.OvertakenLogKeepsItsRuleUnderItsNewName`, `SpaceTest.CopyThatLosesTheNameOfItsLogKeepsItsProtection`.
