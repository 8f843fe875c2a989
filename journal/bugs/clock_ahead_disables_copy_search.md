# One start with a clock ahead disables the search for the copies of an absent log

**Found by:** independent test of the agent.

**How it shows.** Until the corrected clock reaches the wrong date, a generation that is written and rotated during a stop is not saved, and has no gap record.

**Cause.** `search_copies()` stores the wall clock in `CopyCoverage::covered_time_ns`, and `cover_copies()` never lowers it.

**Test:** `test_copy_is_saved_after_a_start_with_a_clock_ahead`.

**Open.**
