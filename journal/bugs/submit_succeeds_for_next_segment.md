# `submit --wait` succeeds for the segment that has replaced its file

**Found by** an independent test of the agent.

**How it shows.** An unsaved, submitted file is replaced by one of the same size whose date is exactly 15 minutes later. The command exits with 0, and the later file gets the labels.

**Cause.** `find_submission` accepts any multiple of 15 minutes on every file system, and compares neither the inode nor the birth time.

**Test.** `test_submit_fails_if_the_next_segment_replaces_its_file` in `tests/test_waiter_replacement.py`.

**Fix.** A shifted date also needs a birth time that is equal, or shifted by quarter hours.
