# A negated ignore pattern skips the rotated parts of `haul log` (open)

**Found by** an independent test of the agent's clients.

**How it shows.** With `ignore = ["*", "!engine.log"]`, the parts that `haul log engine.log` rotates while the agent is stopped are never
uploaded, without a gap record, and `drain` exits with 0. The parts that a running agent has followed are saved, but never deleted, so the
spool fills and blocks the program.

**Cause.** `src/truck/agent/spool/scanner.cc:24` and `IgnoreList::is_ignored()` lack `remove_rotation_time()`, which rules and requests
apply.

**Test.** `test_negated_ignore_pattern_covers_the_rotated_parts` in `tests/test_piped_log_parts.py`.

**Fix.** A negated pattern also matches the parts of its log. Other patterns do not, so no file becomes ignored.
