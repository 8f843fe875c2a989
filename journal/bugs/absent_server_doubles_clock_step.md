# A server that was stopped during a clock step counts it twice

**Found by** an independent test of [the fix for earlier boots](clock_step_erases_files_of_earlier_boot.md), which added up the steps of several records.

**How it showed.** All clocks stepped two days ahead while one of three servers was stopped. It started three days later, without a reboot. `erase --older-than 2d` then skipped a file that was three days old.

**Cause.** The returning server does not know when the step occurred, so its range ends at the present uptime and includes its peers' first date after that step.
If its record is the latest, `find_later_correction_ns` adds the two. The excess is at most the step's size.

**Attempt.** Adding only the steps of a record that starts after that date fails `ClockHistoryTest.AddsTheStepOfABootThatStartsBeforeAnEarlierStepsDate`:
a slow boot between two real steps also starts before it, and files become 24 h too old. The records have no order of steps across servers that would separate the cases.

**Fixed in 0.3** by [proven age](../proven-age.md): no step is recorded or subtracted. The test is in `tests/test_erasure_by_age.py`: `test_a_server_that_is_stopped_during_a_step_postpones_no_erasure`.
