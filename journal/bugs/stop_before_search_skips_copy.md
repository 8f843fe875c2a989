# A stop before a pending search skips a rotated copy

**Found by:** independent test of the agent.

**How it shows.** A generation is rotated unseen while the log is absent, and the agent stops before it has searched. If the next generation is truncated or compressed
during that stop, the first copy is never saved, and has no gap record.

**Cause.** `handle_generation_end()` raises `covered_time_ns` although the name is in `unsearched_names_`. The search of a generation sees no copy that precedes its last write.

**Test:** `test_copy_is_saved_after_a_stop_before_its_search`.

**Fix.** The end of a generation leaves the coverage unchanged while a search for earlier copies is pending. That search omits the range of times
that the generation has examined.

**Rejected.** Leaving it unchanged for every pending search, without the range: the copy of a saved generation was saved again.

**Cost.** The range is only in memory, so a stop between the two searches can save that copy twice.
