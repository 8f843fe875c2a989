# A step of the clock ended a file's deadline

Found by an independent test of the agent, with agent/clock_step_ends_deadline.py.
It has the cause, the fix and the tests of [clock_step_uploads_temporary_file](clock_step_uploads_temporary_file.md).
