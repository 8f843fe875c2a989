# A rebuild from the archive forgets the steps of the clock (open)

**Found by** an independent test of [the fix for clock steps](clock_step_ages_new_files.md).

**How it showed.** A single server that was ten days slow saved a file. Its clock was corrected, and its disk replaced. After the rebuild, `erase --older-than 7d` removed the file.

**Cause.** Manifests keep the slow date, and only the servers' documents have the steps.

**Open.** No fix was built. The archive equals that of a correct server that saved the file ten days ago, so no rule on existing archives tells the two apart.
Counting ages from the rebuild would suspend `erase` by age for a whole retention period after every rebuild. A fix needs the steps in the archive, which is a new format.

**Test.** `tests/known_issues/core/rebuild_forgets_clock_steps.py`, an expected failure.
