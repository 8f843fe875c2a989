# The first late mount of the state ended a running request

**Found by:** independent test of mounts

**How it showed:** The spool and the state are on one card, and `spool_dir` also exists below its mount point. The first time that the agent started before the
mount, `request --wait` exited with 3 for a request that was uploading. No file was lost.

**Cause:** The agent had no state that knew of the card, so it took the request for a new one, and found no file. The marker `mount_point` protects later starts.

**Fix:** The request list carries each request's last reported counts. An agent without a record of the request starts from them, and waits 10 minutes for the files that it misses;
they then count as unsaved. The list's version does not cover the counts, so progress sends no list to a truck that has it.

That alone failed the test, whose agent stops before its first report. So a new state also waits with a request of its first list that matches nothing, unless its session
number shows that the truck has never had another state.

**Test:** `test_request_survives_the_first_late_mount_of_spool_and_state` in tests/test_agent_mounts.py.
