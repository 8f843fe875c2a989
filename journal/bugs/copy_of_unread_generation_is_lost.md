# The copy of a generation that the agent never read is not uploaded (open)

**Found by.** Independent test of the agent.

**How it showed.** While the agent was stopped, logrotate rotated a log twice with `copytruncate` to an `olddir` outside the spool. The lines of the second
copy stayed there, with a gap record. So did those of a log that was empty at the stop, without one.

**Cause.** [The search](../copies-outside-the-spool.md) only continues a generation whose captured bytes the copy starts with. A log that was empty matches
its own truncated file, so no search starts at all.

**Why it stays open.** It is not inherent: an `olddir` in logrotate's configuration identifies the log. Without captured bytes, the agent would also need a
durable record of the copies that it has covered, lest it upload them at each start, and a rank for a generation that it finds after a later one. That was not built.

**Test.** `tests/known_issues/agent/copy_of_unread_generation_is_lost.py`.
