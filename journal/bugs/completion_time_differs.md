# A completion's time changed after its manifest was written

**Found by** the acceptance checks: `test_rebuilds_the_index_after_every_disk_is_lost[directory-4]` failed intermittently, because a
version's `completion_time` differed by a second before and after a rebuild.

**Cause.** The first guess, that each replica uses its own clock, was wrong: the entry server dates the Seal. From the code, two times
need two entry servers that seal one attempt, as after a redirection. The merge kept the lower time, also when it arrived after the
manifest. Each server's clock was its start time, rounded down to a second, plus its run time, so the later Seal could have the lower time
even on one machine.

**Fix.** The store [reads the wall clock at each use](corrected_clock_erases_new_files.md). For clocks that really differ,
`merge_states()` keeps the time of the state whose `archived_attempt` covers the completion. A new flag in `Completion` was rejected:
replicas of 0.2.0 would drop it, so a write-back would never be seen to commit.

**Cost.** None. Until a completion is archived, a second Seal can still lower its time by the difference of two clocks.

**Test.** `UploadStateTest.ASecondSealDoesNotChangeAnArchivedCompletionTime`, and the system test above, unchanged.
