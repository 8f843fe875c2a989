# `haul log` does not end a part after an hour without a further line (open)

**Found by** an independent test of the agent's clients.

**How it shows.** If the program is idle, or its output has no line feed, the part is still open after ten hours. Its version is therefore
not complete, and has no event. With an `on_request` rule, a request waits for that close.

**Cause.** `src/truck/agent/io/log_writer.cc:97` checks the age only before a write, `:228` waits without a timeout, and `is_at_boundary()`
(`:123`) waives the line feed only by size.

**Test.** `test_idle_log_is_rotated_after_an_hour` and `test_log_without_line_feeds_is_rotated_after_an_hour` in
`tests/test_piped_log_parts.py`.

**Fix.** The writer also wakes at the maximum age, and waits one more minute for the end of a line.
