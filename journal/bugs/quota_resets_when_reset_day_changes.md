# A change of reset_day reset a quota

Found by an independent test of the agent, with agent/quota_resets_when_reset_day_changes.py.
It has the cause, the fix and the tests of [quota_resets_with_slow_clock](quota_resets_with_slow_clock.md).
