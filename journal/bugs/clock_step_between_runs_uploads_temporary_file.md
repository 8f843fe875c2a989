# A clock step between two runs aged a temporary file

Found by an independent review of the agent's fixes, with agent/clock_step_between_runs_uploads_temporary_file.py.
It has the cause, the fix and the tests of [reverted_clock_step_postpones_deadline](reverted_clock_step_postpones_deadline.md).
