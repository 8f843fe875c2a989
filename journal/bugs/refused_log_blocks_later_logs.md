# A refused log blocked all later logs of its name

Shown by agent/refused_log_blocks_later_logs.py. It has the cause, the fix and the tests of
[inherited_descriptor_blocks_later_logs](inherited_descriptor_blocks_later_logs.md).
