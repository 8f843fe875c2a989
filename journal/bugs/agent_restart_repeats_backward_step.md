# A restart of the agent repeated an old backward step of its clock

**Found by** an independent test of [the fix for backward steps](backward_truck_step_restores_old_report.md), which caused it.

**How it showed.** A truck's fast clock was corrected. Later a server was paused with a report and a listing in flight, and the agent restarted and reported to another.
After the pause, all servers showed an applied configuration as `pending`, and the old listing.

**Cause.** The agent kept the fast date of its boot until it exited. The truck's dates then contradicted its monotonic times, which alone cancelled the order of the sequences.

**Fix.** They cancel it only if the message with the earlier sequence also came over a session that started after the other had arrived. That never holds for a delayed message.

**Test.** `test_delayed_report_replaces_no_later_one_after_a_backward_step_of_the_truck` with a restart failed without the fix.
