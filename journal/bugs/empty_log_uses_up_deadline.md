# An empty log used up its deadline

**Found by:** independent review of the agent's fixes

**How it showed:** agent/empty_log_uses_up_deadline.py.

**Cause:** The deadline counted from the date of the empty file.

**Fix:** It starts again with the first bytes.

**Cost:** None.

**Test:** `FollowTest.DeadlineOfAnEmptyLogStartsWithItsFirstBytes`.
