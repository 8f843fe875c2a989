# Three kinds of clock steps still gave wrong ages

**Found by:** independent review of the agent's fixes

**How it showed:** agent/reverted_clock_step_postpones_deadline.py, second_boot_clock_step_uploads_temporary_file.py and
clock_step_between_runs_uploads_temporary_file.py.

**Cause:** A forward step stayed stored after the clock had returned, which the first fix had introduced. A date took the
step of an earlier boot. A step between two runs went unnoticed.

**Fix:** A backward step takes the forward steps of its boot back. Of the steps that could concern a date, the one with the
lowest age applies. The state stores the boot's date with the kernel's boot id.

**Cost:** Two appended fields.

**Test:** `AgentTest.RevertedStepOfTheClockStopsNoAging`, `LargerStepOfALaterBootAgesNoFile`,
`StepOfTheClockBetweenTwoRunsAgesNoFile`.
