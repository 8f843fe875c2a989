# A forward clock step aged the files of an earlier boot

**Found by** an independent test of [the fix for clock steps](clock_step_ages_new_files.md).

**How it showed.** After a reboot with correct clocks, the servers' and the operator's clocks stepped 25 h ahead. `erase --older-than 1d` removed a file from before the reboot that was 140 s old. 0.2.0 also removes the later files. Files that 0.2.0 had saved before an upgrade got no correction either.

**Cause.** A step's range started two minutes before the first reading of its boot, so earlier dates got no correction.

**Fix.** A date of an earlier boot belongs to the first step that ends after it, and the steps of successive boots add up. A reboot without a step adds
no correction. `models/clock_steps.m` now has reboots that keep the clock's setting, and shows that both rules are necessary.

**Rejected.** Correcting dates beyond a step's end: a host without a battery-backed clock starts each boot decades behind, so each boot would reset every file's age.
If such a host is set directly to a wrong future date, its readings are those of a long downtime, as in [the case without a fix](clocks_without_majority_misdate_files.md).

**Cost.** A correct step after a boot with a slow clock reads the same as a wrong one, so it keeps the files dated before that clock longer by its size.
[A wrong step that a reboot reverts](reverted_clock_step_blocks_erasure.md) now also keeps the files of earlier boots.

**Test.** `test_a_forward_step_adds_no_age_to_an_earlier_boot`, `ClockHistoryTest.CorrectsTheDatesOfEarlierBoots` and
`SettingTheClockAtEachBootCorrectsNoLaterDate` failed without the fix. The first also erases the file after three ordinary reboots.
