# After a reload, a hard link was saved under its log's name

**Found by:** independent review of the agent's fixes

**How it showed:** agent/reload_saves_hard_link_under_log_name.py.

**Cause:** The known links were not handed to the next pipeline.

**Fix:** They are part of `OpenLog`.

**Cost:** None.

**Test:** `FollowTest.HardLinkStaysAFileOfItsOwnThroughAReload`.
