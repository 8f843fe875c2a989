# A backward step of a truck's clock let a delayed report win

**Found by** an independent test of [the fix for snapshots](snapshot_rewinds_report_sequence.md), which caused it.

**How it showed.** A server was paused with a report and a listing in flight. The truck's clock stepped back ten minutes, and it reported to another server.
After the pause, all servers showed its configuration as `pending` again, and the old listing.

**Cause.** The truck's date contradicted its monotonic time, as after a snapshot, so the dates of arrival decided.

**Fix.** The boot's date in a sequence follows only forward steps. Setting the clock after a snapshot is such a step.

**Cost.** The agent keeps that date in memory, so [a restart repeated the step](agent_restart_repeats_backward_step.md).
Until a restart, a snapshot counts as one whose system clock stays rewound, by at most the backward step.

**Test.** `test_delayed_report_replaces_no_later_one_after_a_backward_step_of_the_truck` failed without the fix, with the old listing.
