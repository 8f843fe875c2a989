# A late mount skips the rotated copy of an absent log

**Found by:** independent test of the agent.

**How it shows.** During a stop, a log is written and rotated into a directory on its card. If the agent starts before the card is mounted, that generation is never saved, and has no gap record.

**Cause.** `search_copies()` searches while the volume is absent, and raises `covered_time_ns` to the present.

**Test:** `test_copy_on_a_late_mounted_card_is_saved`.

**Fix.** A search covers only [the copies that it has seen](clock_ahead_disables_copy_search.md), and a change of the volumes repeats it.

**Open.** By reading, a log that is written below the mount point meanwhile still raises the coverage.
