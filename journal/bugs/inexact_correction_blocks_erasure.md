# An inexact correction of a backward step postpones erasure

**Found by** an independent test of [the fix for fast boots](fast_boot_cancels_step_correction.md), which caused it.

**How it showed.** A single server booted 40 s fast, was set ten days back by mistake, and was corrected. `erase --older-than 7d` then skipped a file of an earlier boot that was twelve days old.

**Cause.** A setting counts as reverted only if the clock returns to within 30 s of an earlier one. Otherwise the correction applies to all earlier boots.

**Attempt.** With a tolerance of five minutes, `ClockHistoryTest.CorrectsAStepThatIsCloseToTheErrorOfAFastBoot` fails: a new file becomes 25 h old.
A fast boot, its correction and a wrong forward step give the same readings, so any wider tolerance erases files early in that case. Undoing the earlier fix does so too.

**Fixed in 0.3** by [proven age](../proven-age.md): no step is recorded or subtracted. The test is in `tests/test_erasure_by_age.py`: `test_a_backward_step_and_its_inexact_correction_postpone_no_erasure`.
