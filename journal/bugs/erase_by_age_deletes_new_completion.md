# An erasure by age deleted versions that completed while it ran

**Found by** an independent test of the operator tools: operations/erase_by_age_deletes_new_completion.py. While agents uploaded
files that were recorded 100 days ago, `erase --older-than 90d` deleted some that had just completed, and the agents deleted their copies.

**Cause.** There were two. An incomplete version's age was the file's modification time, so running uploads were selected
([growing_file_keeps_first_time](growing_file_keeps_first_time.md)). And the removal checked its condition when it read the version, while
its tombstone also covered whatever the attempt committed afterwards.

**Fix.** A conditional removal of an attempt without a completion first stores `fenced_attempt` on every replica. A replica answers a fenced
attempt as a removed one, but keeps its bytes. The removal then reads again, and writes the tombstone only if the completion and the time of the
last append are still those that `erase` listed and no later attempt has begun. That also ends the related fault that `erase` could remove a newer
incomplete attempt than it had listed.

**Rejected.** A second read without a fence only narrows the race. A fence on two replicas fails in `models/fence.m`: the second read can miss
the one fenced replica that had acknowledged, and an old disk forgets the fence.

**Cost.** Two fields in a version's state, which release 0.2.0 skips. An erasure by age of an incomplete version takes one more sync, and fails with 75 until
all three replicas run this release and answer. A truck whose upload was fenced starts it again even if the removal then keeps the version.

**Test.** `ErasureTest.RemovalOfAnOldPrefixDeletesNothingThatCommitsMeanwhile` moves the removal across the commit in steps of 50 microseconds. With the new
ages the script no longer selects a running upload, so this test is the one that reaches the race. `FailedRemovalKeepsTheBytesForANewAttempt` covers progress after a fence.
