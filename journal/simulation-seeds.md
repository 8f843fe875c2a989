# Pinned seeds are no regression tests

**Problem.** `tests/test_stress.py` named nine cluster seeds after the bugs that they had found. A seed fixes only the random numbers. The generator has
since gained draws, and the protocol sends other messages, so each seed now gives another run. No fix was reverted to see whether one still reaches its bug.

| Seeds | Bug | What covers it now |
|---|---|---|
| 61002154 | [The checker's false alarm](bugs/checker_reports_removal_of_delayed_attempt.md) | No test; sweeps would show the alarm again |
| 140002979 | [The agent's crash](bugs/ended_log_crashes_agent.md) | No test; the vector with null pointers is now a `std::list` |
| 95000099, 120001168, 120004723 | [An unreadable only copy](bugs/unreadable_only_copy_blocks_handoff.md) | `UnreadableOnlyCopyTest`, `LastCopyOfTailTest` |
| 91001163 | [A damaged only copy](bugs/damaged_uncommitted_copy_blocks_handoff.md) | `HandoffTest.DamagedOnlyCopyOfUncommittedBytesDoesNotBlockADrain` |
| 91000727, 93000870, 93004390 | [A slow](bugs/slow_clock_hides_manifest_from_restore.md) or [fast clock](bugs/fast_clock_hides_manifest_from_restore.md) | No clock orders the manifests; `DrainedWriterScheduleTest`, `ManifestStreamTest` |

**Decision.** The seeds still run, under a name that claims nothing more. A fixed bug needs a scripted schedule or a unit test.

## The latest version under every name

`AgentChecker::check_deletion` accepted a file that was the latest under any one of its names. With all names required, one of 400 agent seeds failed.
A log had been truncated, written again and rotated, and a power loss then restored its older bytes. The agent saved those under the rotated name, and the
log's name rightly kept the newer content. So one name suffices only for a file whose rewrite a power loss has undone.
