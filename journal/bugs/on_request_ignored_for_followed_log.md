# A followed log ignored a new on_request rule

**Found by:** independent test of the agent

**How it showed:** agent/on_request_ignored_for_followed_log.py.

**Cause:** Any file with a followed record was followed, whatever its rule.

**Fix:** A held log returns to the backlog. A deleted one keeps its descriptor and sends nothing.

**Cost:** None.

**Test:** `FollowTest.LogIsHeldOnceItsRuleIsOnRequest`.
