# A rebuild from the archive forgets the steps of the clock

**Found by** an independent test of [the fix for clock steps](clock_step_ages_new_files.md).

**How it showed.** A single server that was ten days slow saved a file. Its clock was corrected, and its disk replaced. After the rebuild, `erase --older-than 7d` removed the file.

**Cause.** Manifests keep the slow date, and only the servers' documents have the steps.

**Failed attempt.** A server without any record of a boot treated all earlier dates as unproven. The file stayed. But so did one that a correct
clock had dated ten days before the rebuild, and `test_age_needs_both_clocks` failed. Counting ages from the rebuild would suspend `erase` by age
for a whole retention period after every rebuild, so it was not kept.

**Left open then.** A directory archive equals that of a correct server that saved the file ten days ago, so no rule on existing archives tells the two apart.
A fix must export the steps as new objects below `.haul/`, and merge them into the documents before `erase` answers. That was not built.

**Also shown by** `operations/clock_step_erases_files_without_history.py`.

**Fixed in 0.3** by [proven age](../proven-age.md): a rebuild restarts the age, and `--trust-dates` removes what is old by its date. The test is in `tests/test_erasure_by_age.py`: `test_a_rebuild_restarts_the_age`.
