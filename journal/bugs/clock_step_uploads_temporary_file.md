# A step of the clock aged new files

**Found by:** independent test of the agent

**How it showed:** agent/clock_step_uploads_temporary_file.py and agent/clock_step_ends_deadline.py. An unfinished `*.part`
file was uploaded and deleted, and a new `unmetered_only` file used a metered link.

**Cause:** A file's age was the system time minus its date, even across a step of that clock.

**Fix:** The agent detects forward steps of 30 s or more against the boot clock, stores the last eight, and adds each to the
dates between the boot and the step. A file that a server has shown to be dated by a slow clock ages only from its discovery,
which covers a step while the agent is stopped.

**Rejected and remaining:** Aging every file by run time alone would never let `--once` reach a deadline. A step between two runs was first thought
unknowable; see [the later fix](reverted_clock_step_postpones_deadline.md). One before the first run of a boot still is.

**Cost:** Two appended fields of the state.

**Test:** `AgentTest.StepOfTheClockAgesNoFile`, `TruckClockTest.SuspendIsNoStepAndOutdatesAnOpenConnection`.
