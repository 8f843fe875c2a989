# One start with a clock ahead disables the search for the copies of an absent log

**Found by:** independent test of the agent.

**How it shows.** Until the corrected clock reaches the wrong date, a generation that is written and rotated during a stop is not saved, and has no gap record.

**Cause.** `search_copies()` stores the wall clock in `CopyCoverage::covered_time_ns`, and `cover_copies()` never lowers it.

**Test:** `test_copy_is_saved_after_a_start_with_a_clock_ahead`.

**Fix.** A search covers the copies up to the latest one that it has seen, and reads no clock.

**Rejected.** Lowering a coverage that is ahead of the clock: every start with an unset clock would save all old copies again.

**Open.** A generation that is written, or ends with a search of its own, while the clock is ahead still covers the copies up to that date (`LogOfAFastClockHidesNoLaterCopy`, an expected failure).
Two fixes were designed and not built. Capping the coverage at a server's time makes a truck whose clock is always ahead save its copies again at each start. Lowering it once a server confirms a corrected clock
takes the copies with future dates again, which raise it again. A fix needs a stored list of the taken copies in place of one date.
