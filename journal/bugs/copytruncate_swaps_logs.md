# Copies of logs were saved under each other's names

**Found by:** independent test of the agent

**How it showed:** agent/copytruncate_swaps_logs.py. Four logs with the same base name and header were rotated together.

**Cause:** A copy claimed the first record with a matching base name and first KiB, and kept that name after its hash
differed.

**Fix:** A copy claims only the log whose name has the longest common prefix with its path; on a tie it keeps its own path.
Unless its path is the log's name plus a suffix, it must also have the hashed bytes, or else takes its own path.

**Rejected and remaining:** A hash alone does not decide: the hashed prefix of an offline log may be just the shared header.
Requiring the hash of every copy would rename each copy that misses the lines written between the copy and the truncation.

**Cost:** A copy in another directory that fits two logs equally is saved under its own path, and the log's version stays
partial.

**Test:** `FollowTest.CopiesOfLogsWithEqualHeadsKeepTheirNames`, `FileInAnotherDirectoryContinuesALogOnlyWithItsBytes`.
