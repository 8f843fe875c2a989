# A log's copy kept the deadline of another rule

**Found by:** independent test of the agent

**How it showed:** agent/log_copy_takes_deadline_of_other_rule.py. An `unmetered_only` log used a metered link.

**Cause:** The copy took its log's rule, but kept the deadline of the rule of its own path.

**Fix:** Each change of the rule computes the deadline again.

**Cost:** None.

**Test:** `FollowTest.CopyTakesNoDeadlineFromTheRuleOfItsPath`.
