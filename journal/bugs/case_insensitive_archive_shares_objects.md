# Two names share one object in a case-insensitive archive (open)

**Found by.** Independent test of the connectors, by reading; then reproduced on exFAT.

**How it showed.** `clip.mp4` and `CLIP.mp4` had equal content and were evicted. After `remove clip.mp4`, `get CLIP.mp4` exits 1.

**Cause.** Their keys differ only in case, so the directory holds one file.

**Why it stays open.** No fix was tried. A server could probe the directory, and refuse it.

**Test.** `tests/known_issues/connectors/case_insensitive_archive_shares_objects.py`.
