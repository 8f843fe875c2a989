# An offline truck with an unset clock deletes its newest clips

**Found by** an independent test of the agent.

**How it shows.** After its last contact with a server, a truck is off for a night, records with the right date, and later boots with an unset clock. `min_free_space` deletes the new clips and keeps the old ones.

**Cause.** `Pipeline::handle_scan_start` dates the discovery by the lower bound of the clock, which is the last time from a server plus the run time. It lags behind the dates of files that the agent has already seen.

**Test.** `test_unset_clock_of_an_offline_truck_keeps_the_newest_clips` in `tests/test_deletion_order.py`.

**Fix.** The state keeps the latest date of an expendable file, and a scan under an unset clock is dated after it. That alone failed: the old files seemed to be from the future, so they were still settling when the new ones were ready. A deletion now waits up to 5 s for an older file to settle.
