# The copy of a later log took the upload of an earlier one

**Found by.** Independent test of the clients, as a lead; reproduced with random runs of logrotate.

**How it showed.** Logs had a common header of 2,000 bytes, and `copytruncate` ran twice within a second, or around a stop of the agent.
The earlier log was saved under its rotated name, and its first upload could stay partial. None of 96 runs lost bytes or misordered
the versions of one name, and all 48 that rotated by renaming were right.

**Cause.** Both copies matched the record, and the one that was inspected first claimed it.

**Fix.** Copies that fit one record claim it from the oldest on, and each gives it back if it lacks the hashed bytes. If none has them,
the oldest keeps it, as a copy that missed the last lines. Meanwhile no copy claims a later record, which could reverse their order.

**Failed attempt.** Age alone was wrong if a log lasted less than a poll: the record then began with its header and went on with the next
log, whose upload stayed partial.

**Cost.** Such a copy may be read once more.

**Why the rest stayed open in 0.2.** If the agent has read only the common header of a log, it cannot tell that log from the next one, so it has no
record. It is saved whole under its rotated name, like any log that the agent never saw under its name. Giving it the name would need a position
before a version that the servers may already have.

**Closed by [captures](../log-capture.md).** Each generation has its own capture, and a copy is compared with all of it.

**Test:** `tests/test_agent_truncated_logs.py` and `src/truck/agent/io/copytruncate_test.cc`.
