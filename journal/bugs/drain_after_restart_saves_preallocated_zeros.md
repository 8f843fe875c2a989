# A drain after a restart takes preallocated zeros for content

**Found by:** independent test of the agent.

**How it shows.** With less than 1 MiB of zeros left, they are committed. The next line then counts as an update in place: the log stops uploading until it ends, each drain exits
with 75, and `get --partial` has zeros where the log has lines. Release 0.3.0 does not do this.

**Cause.** `LogReader::fills_zeros_` is not stored in the capture. After `fallocate`, `has_hole()` does not show the preallocation either.

**Test:** `test_preallocated_log_uploads_after_a_restart_and_a_drain`.

**Fix.** `CaptureHeader::fills_zeros`, an optional field, keeps that evidence across restarts. It costs one more sync of the header.

**Open.** A drain still saves up to 1 MiB of zeros of a preallocated log whose writer this release has never seen filling them, as just after an upgrade.
No byte tells them from [appended zeros](drain_omits_final_zeros.md). `test_drain_saves_no_zeros_of_an_idle_preallocated_log` shows it.
