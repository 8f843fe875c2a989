# New content of a truncated log inherited its expired deadline

**Found by:** independent test of the agent

**How it showed:** agent/copytruncate_keeps_expired_deadline.py.

**Cause:** The transfer started a new instance with the deadline and the backoff of the old one.

**Fix:** A new instance computes its own deadline, and starts without failures.

**Cost:** None.

**Test:** `FollowTest.ContentAfterATruncationHasItsOwnDeadline`.
