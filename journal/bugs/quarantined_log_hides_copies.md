# A log in quarantine hides its own rotated copies

**Found by:** independent test of the agent.

**How it shows.** A copy is never saved if its search coincides with the deletion of a saved log of that name. It mostly has no gap record. A slow disk makes this likely.

**Cause.** `list_copies()` counts `.haul-removing.*/engine.log` as another log, which ties with the followed one, and `search_copies()` then raises `covered_time_ns`.

**Test:** `test_copy_is_saved_while_the_previous_log_is_deleted`.

**Fix.** A file in quarantine competes for no copy. That alone did not pass the test: the rename into the quarantine also counted as a rotation
that the new log follows without a gap. The successor of a complete generation now starts a search.
