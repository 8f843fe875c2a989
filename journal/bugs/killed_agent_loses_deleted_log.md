# A killed agent loses the unsent bytes of a deleted log (open)

**Found by.** Code review (RT2).

**How it showed.** A followed log of 1 MB was deleted while 900 kB were unsent. After SIGKILL, its upload stayed partial.

**Cause.** Only the agent's descriptor holds a deleted file.

**Why it stays open.** [Reloads and clean stops](reload_loses_rotated_log.md) now keep the bytes. A review proposed a hidden hard
link, made while the log still has a name. That was not tried; FAT has no links.

**Test.** `tests/known_issues/agent/killed_agent_loses_deleted_log.py`.
