# The correction of slow clocks made new files old

**Found by** code review of [the argument that no fix exists](clocks_without_majority_misdate_files.md), which holds only across a reboot.

**How it showed.** Two servers saved a file while 25 hours behind. After their clocks were set, `erase --older-than 1d` removed it.

**Cause.** Age was the difference of two dates, from different settings of the clock.

**Fix.** Within a boot, a step changes the date minus `CLOCK_BOOTTIME`, as on a truck. Each server records the steps of the clock that dates versions, in
one replicated document for each boot. `erase` reads them from a majority, and adds them to the dates that they follow. That clock is the cluster's
median, so the step of one outvoted server counts for nothing. `models/clock_steps.m` shows that the cutoff must also follow it;
`--before` names its cutoff, and so is refused while that clock is behind the operator's.

**Rejected.** Rewriting stored dates: replicas merge to the earlier one, and manifests and events already have it. The agent's rule, which applies a
step to the whole boot, would also postpone the files from before the clock became slow.

**Remaining.** A correction is invisible if all servers reboot with it, or if it is slewed, which takes many times the error. The `erase` command
of release 0.2.0, and any that asks such a server, applies no step.

**Cost.** `erase` by age exits with 75 until a majority has fetched the documents. Earlier files are kept longer by each pause of a virtual machine
of 30 s or more, and by a wrong forward step that only a reboot corrects. The summary counts them, and `erase` without a time removes them.

**Test.** `test_a_forward_step_of_the_clocks_adds_no_age` and `ClockHistoryTest`. `test_age_needs_both_clocks` simulated two days by such a step, and now also deletes the record of the boot.
