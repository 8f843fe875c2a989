# A growing file kept the time at which its upload opened

**Found by** an independent test of the operator tools: operations/growing_file_keeps_first_time.py. `list --since` omitted a followed log
whose last line had just committed, and `erase --older-than 2d` deleted it.

**Cause.** The truck sends a modification time only with the Open and the Seal, and both filters used it for incomplete versions.

**Fix.** A version's state has `last_append`: the time at which a server stored the end of the longest prefix. `erase` counts an incomplete version's age from it, and never
from a truck's clock. For a file that has grown beyond its declared size, the listed `modification_time` is at least that time. A prefix from an earlier release is dated
by its copy's `update_unix_seconds`. The agent also keeps the time of its source current: the Seal had repeated the time of the Open.

**Rejected.** The copy's time alone rises with each repair, so replacing a disk would have renewed every abandoned prefix. Raising
`modification_time_ns` in the state would have left the server's time in the completed version.

**Cost.** One field in the records of incomplete versions, and `append_time` in the API. Servers of release 0.2.0 report none, so `erase` counts their incomplete versions as undated and skips them.

**Test.** `ErasureTest.AgeOfAPrefixCountsFromItsLastAppendAndSurvivesRepair`, and `test_age_of_an_incomplete_version_counts_from_its_last_append`.
