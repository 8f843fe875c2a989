# A restart reset a quota that had a remote reset_day

Found by an independent test of the agent, with agent/quota_resets_with_remote_reset_day.py.
It has the cause, the fix and the tests of [quota_resets_with_slow_clock](quota_resets_with_slow_clock.md).
