# An unwritable state prevented a rollback

**Found by:** independent test of fleet control

**How it showed:** fleet/read_only_state_blocks_rollback.py. The truck stayed offline.

**Cause:** A change of `interfaces` replaces the agent, which would have read the trial from the stale state; so it was
refused, even for a rollback.

**Fix:** The documents pass to the next agent in memory, and only a new trial needs a writable state.

**Cost:** None.

**Test:** `test_unwritable_state_prevents_no_rollback` in tests/test_agent_settings.py.
