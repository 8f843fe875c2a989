# A fast clock reopened an exhausted link at each start

Found by an independent test of the agent, with agent/exhausted_link_is_used_with_fast_clock.py.
It has the cause, the fix and the tests of [quota_resets_with_slow_clock](quota_resets_with_slow_clock.md).
