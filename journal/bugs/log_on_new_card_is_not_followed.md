# A log on a new card was not followed

**Found by:** an independent test of the agent

**How it showed:** The first mount below the spool went unnoticed for up to 60 s, and a truncation lost 12 s of lines.

**Cause:** inotify reports no mount, and only known volumes were probed.

**Fix:** `MountWatch` requests a scan when the mount table changes below the spool.

**Test:** The reproduction `log_on_new_card_is_not_followed.py`.
