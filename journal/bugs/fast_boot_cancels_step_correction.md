# The correction of a fast boot cancelled that of a later step

**Found by** an independent test of [the fix for earlier boots](clock_step_erases_files_of_earlier_boot.md).

**How it showed.** A server saved a file, rebooted three days fast, and was corrected. After a wrong step of 25 h, `erase --older-than 1d` removed the file, which was ten minutes old.

**Cause.** The dates of earlier boots belonged to the boot's first setting, whose total correction was negative.

**Fix.** They get the largest correction of any setting. A setting is exempt if the clock later returned to one from before it. `models/clock_steps.m` now has fast boots.

**Left open then.** A wrong step that repeats the boot's error to within 30 s is not corrected. Its readings are those of a correct boot, a wrong backward step
and its correction. Counting that one would keep the files of all earlier boots longer after every such repair.

**Cost.** A backward step that is not reverted exactly keeps the files of earlier boots longer by the forward steps that follow it.

**Fixed in 0.3** by [proven age](../proven-age.md): dates add no age. The test is in `tests/test_erasure_by_age.py`: `test_steps_and_fast_boots_add_no_age_to_an_earlier_boot`.
