# A log that waited for a link blocked an incident

Found by an independent review of the agent's fixes, with agent/waiting_log_blocks_incident_log.py.
It has the cause, the fix and the tests of [waiting_log_blocks_requested_log](waiting_log_blocks_requested_log.md).
