# A removed stream returned from a replica that had missed the tombstone

**Found by.** Independent test of the servers.

**How it showed.** `remove` of a running `send -` exited with 0 while one link between servers was cut. Afterwards all three servers returned the removed 8 MiB.

**Cause.** The sender opened a new attempt, although it had discarded those bytes. The replica without the tombstone credited its copy to that attempt, and repair spread it.

**Fix.** A single-pass upload that has a commit fails when it is removed. A file still starts a new attempt, since its truck has the bytes and would send them again.

**Rejected.** Failing only if the source has discarded bytes: it does so when the commit's event is delivered, which may follow the removal.

**Cost.** A short stream that still had all its bytes in memory now fails too. The fix is on the truck, so a sender of 0.2.0 still opens the new attempt.

**Test.** `ClientTest.ARemovalAfterACommitEndsASinglePassSource` fails without the fix.
