# A hard link to a followed log was not uploaded

**Found by:** independent test of the agent

**How it showed:** agent/hard_link_of_followed_log_is_not_uploaded.py.

**Cause:** Every path of the log's inode counted as a rename.

**Fix:** An inspection checks both known paths. If both lead to the file for 2 s, the new one is a file of its own. A shorter
link is a rotation by `link` and `unlink`.

**Cost:** One scan per link.

**Test:** `FollowTest.HardLinkIsAFileOfItsOwn`.
