# A wrong forward step that a reboot reverted exempts files from erasure

**Found by** an independent test of [the fix for clock steps](clock_step_ages_new_files.md), which caused it.

**How it showed.** A clock was 200 days ahead until a reboot. `erase --older-than 7d` then kept a file that was ten days old.

**Cause.** Only a backward step in the same boot cancelled a forward one.

**Failed attempt.** e31ba68 ignored a step that led to a time still over ten minutes in the future. That also discarded the correct part of a step:
a clock that was ten days slow was set an hour ahead and then rebooted, and `erase --older-than 7d` removed a file that was 30 s old.
An independent test found this. The change was reverted, since this bug only keeps files too long.

**Rejected.** Reducing the step by the backward difference that the next boot's first date shows. That boot may be the wrong one: after a slow boot
that was corrected, a second slow boot would cancel the correction, and a third, correct boot would erase a new file.

**Fixed in 0.3** by [proven age](../proven-age.md): no step is recorded or subtracted. The test is in `tests/test_erasure_by_age.py`: `test_a_forward_step_that_a_reboot_reverts_postpones_no_erasure`.
