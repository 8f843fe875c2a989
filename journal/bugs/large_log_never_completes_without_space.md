# A large log never completed without space

**Found by:** an independent test of the agent

**How it showed:** A rotated log of 150 MiB was hashed twice a second, and stayed partial.

**Cause:** See [min_free_space_skips_oldest_logs](min_free_space_skips_oldest_logs.md).

**Fix:** The same.

**Test:** the reproduction `large_log_never_completes_without_space.py`.
