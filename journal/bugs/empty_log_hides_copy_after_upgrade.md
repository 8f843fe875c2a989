# After an upgrade, an empty log hides the copy of a finished one

**Found by:** independent test of the agent.

**How it shows.** Release 0.3.0 leaves the capture of a settled log. During the upgrade the log gets lines, and a rotation leaves it empty. Those lines are never saved, and have no
gap record. A kill just as a log settles seems to have the same effect.

**Cause.** The state has no `may_miss_copies`, so `update_copy_coverage()` raises `covered_time_ns` to the time of the empty log, before the finished generation requests a search.

**Test:** `test_copy_of_a_finished_log_is_saved_after_an_upgrade`.

**Fix.** An empty log raises the coverage at most to the time of a complete generation that has lost its source.
