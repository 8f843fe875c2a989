# Commands succeeded without their output

**Found by.** Independent test of the operator's tools (`operations/closed_output_reports_success.py`).

**How it showed.** `get`, `list` and `status` with `>&-`, and `send --json >/dev/full`, exited 0.

**Cause.** Another descriptor took number 1, and only the last flush of stdout was checked.

**Fix.** That of [send_hangs_with_closed_stdin](send_hangs_with_closed_stdin.md).

**Cost.** None.

**Test.** `test_send_sources.py::test_events_that_cannot_be_written_fail_the_command`.
