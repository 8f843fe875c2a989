# An earlier boot's clock step aged a temporary file

Found by an independent review of the agent's fixes, with agent/second_boot_clock_step_uploads_temporary_file.py.
It has the cause, the fix and the tests of [reverted_clock_step_postpones_deadline](reverted_clock_step_postpones_deadline.md).
