# A power loss dropped an entry of access.log

**Found by:** recorded by the developers, and reproduced by an independent test

**How it showed:** recorded_server/power_loss_drops_access_log_entry.py. The removal was durable, and its entry was not.

**Cause:** The log was flushed but never synced.

**Fix:** The file and its directory are synced before the request proceeds. Concurrent
requests share a sync.

**Rejected and remaining:** An entry that the disk refuses still goes to the process's log, and the request proceeds: on a
full disk only a removal frees space.

**Cost:** One sync for each change and for each range of a download (16 MiB in `haul get`). Not measured.

**Test:** `test_entry_of_a_removal_survives_a_power_loss` in tests/test_access_log.py.
