# Clips that are dated far ahead outlive newer ones

**Found by** an independent test of the agent.

**How it shows.** One boot is dated 60 years ahead. With the right date again, `min_free_space` deletes each new clip and keeps those of that boot, although implausibly dated files should age from their discovery.

**Cause.** `find_discovery_time_ns` in `src/truck/agent/state/file_ages.cc` covers only early dates, and `SpaceReclaimer` sorts by the later of the two times.

**Test.** `test_clips_of_a_clock_in_the_far_future_are_deleted_first` in `tests/test_deletion_order.py`.

**Fix.** A date that is over a minute ahead of a trusted clock is replaced by the discovery too, as is every date of a boot whose clock is not trusted. Without the latter, both kinds of file were discovered in one scan. A followed log keeps such a date.
