# A saved log stayed on a full disk

**Found by:** an independent test of the agent

**How it showed:** `haul log` and its program were blocked for over 60 s, although the link worked.

**Cause:** See [min_free_space_skips_oldest_logs](min_free_space_skips_oldest_logs.md).

**Fix:** The same.

**Test:** the reproduction `saved_log_is_not_deleted_on_full_disk.py`.
