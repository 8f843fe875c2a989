# A drain after a restart takes preallocated zeros for content

**Found by:** independent test of the agent.

**How it shows.** With less than 1 MiB of zeros left, they are committed. The next line then counts as an update in place: the log stops uploading until it ends, each drain exits
with 75, and `get --partial` has zeros where the log has lines. Release 0.3.0 does not do this.

**Cause.** `LogReader::fills_zeros_` is not stored in the capture. After `fallocate`, `has_hole()` does not show the preallocation either.

**Test:** `test_preallocated_log_uploads_after_a_restart_and_a_drain`.

**Fix.** `CaptureHeader::fills_zeros`, an optional field, keeps that evidence across restarts. It costs one more sync of the header.

A drain also asks `FS_IOC_FIEMAP` whether the last block is unwritten. That shows `fallocate` even after a read has brought the zeros into the page cache, where `SEEK_DATA` takes them
for data. It costs a writeback of such a log (`test_drain_saves_no_zeros_that_fallocate_has_added`).

**Open.** A drain still saves up to 1 MiB of zeros that a logger has written itself, or that lie on FAT, if the agent has never seen it fill them. A logger that appends a record of zeros makes the same
`write` call. The two differ only in their next write, so every rule is wrong for one of them. The writer's `O_APPEND` and offset in `/proc` are hidden from another user.
`test_drain_saves_no_zeros_of_an_idle_preallocated_log` shows it.
