# After a restart, a suffixed log continued another

Found by an independent review of the agent's fixes, with agent/suffixed_log_takes_other_name.py.
It has the cause, the fix and the tests of [numbered_log_takes_other_name_after_restart](numbered_log_takes_other_name_after_restart.md).
