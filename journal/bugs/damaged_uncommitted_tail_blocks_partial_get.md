# A damaged uncommitted tail makes the committed prefix unreadable (open)

**Found by** an independent test of the promises.

**How it showed.** One server alone stored 300 kB beyond a committed 1 MiB, and a bit flipped in them. After a restart of all servers,
`get --partial` exited with 1 on each.

**Cause.** A read requires every size that may have been committed, and no second replica can take the damaged bytes.

**Failed attempt.** Once all three replicas are current, limiting the size to what two store or one has intact. Three answers do not prove
the tail uncommitted: if two servers committed it and one was then restored from a backup, the three disks are the same as here. The
attempt therefore breaks invariant 5 of `docs/versions.md`, and fails `CatchUpTest.DamagedTailOnOneDiskStillCountsAfterAnotherIsRestored`
and `ReadErrorTest.CommittedPrefixIsNeverShorterWhileItsLastCopyIsUnreadable`.

**Why it stays open.** No rule over these disks separates the two histories. A durable record of each commit on both replicas, before
its acknowledgement, would: that is a second round trip and sync for every commit, and a new protocol.
Storing that a replica never acknowledged a size does not help: in this case all have restarted before they learn it.

**Test.** `test_damaged_uncommitted_tail_leaves_the_prefix_readable`.
