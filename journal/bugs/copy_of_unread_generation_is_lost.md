# The copy of a generation that the agent never read is not uploaded

**Found by.** Independent test of the agent.

**How it showed.** While the agent was stopped, logrotate rotated a log twice with `copytruncate` to an `olddir` outside the spool. The lines of the second
copy stayed there, with a gap record. So did those of a log that was empty at the stop, without one.

**Cause.** [The search](../copies-outside-the-spool.md) only continues a generation whose captured bytes the copy starts with. A log that was empty matches
its own truncated file, so no search starts at all.

Two rotations by renaming lost the second file too, also without a gap record.

**Fix.** Each such copy [becomes a generation of its own](../copies-outside-the-spool.md#generations-that-the-agent-never-read), under a dated name.

**Tests.** `UnreadCopyTest`, and `test_generation_that_was_rotated_out_of_the_spool_unread_is_saved` with logrotate. They replace the known-issue script, which passed unchanged.
