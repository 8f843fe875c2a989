# A tombstone that was delayed across a restore of all replicas ignored a new hold

**Found by** reading [the design](../deletion.md). In `decision.m`, `INDEX_ONLY=true` gives the counterexample.

**Schedule.** A server that is no replica of the truck chooses DELETE, and is paused or cut off before its tombstone arrives. All three replicas are restored from
backups that precede the intent. `hold add` finds no intent, and counts the version. The server then commits its tombstone.

**Cause.** `Decision::write_intent()` writes no manifest for a version that has none, or while the archive is full, and a cluster may have no archive. The restore then erased every trace of the decision
but its executor, and replicas merge a tombstone unconditionally.

| Option | Result |
|---|---|
| Always write the manifest | Nothing could be deleted while the archive is down or full, which is when the disks fill. It does not help without an archive |
| Read the intent once more before the tombstone | Only shortens the window, since the pause can follow that read |
| A replica accepts a tombstone only if it has the accepted DELETE of that ballot | The first plan. The accept needs a condition too, and the executor's purge would still write the tombstone to a manifest and commit it |
| Bind each write to the replicas' incarnations | The same gap in the purge |
| `hold add` asks every server for its running deletions | It would fail while any server is down |
| **Only a replica executes a deletion** | Chosen. A restore of all replicas then ends every executor, and no acceptor changes |

**Fix.** Another server selects the versions and sends their keys and attempts to a replica, and to the next one if that falls silent. The replica reads the states again, since the sender's may
precede the restore. A replica that leaves the map during a deletion stops its writes to the index, and the others take over.

**What remains.** A request that a replica sent to the archive cannot be recalled. If the intent is in no manifest, the tombstone's manifest, or a DELETE in a full archive, could take effect after
that replica's stop, the restore, the archive check and `hold add`. So could one of a paused replica that was replaced before the restore. No test shows either.

**Tests.** `DelayedTombstoneTest` was an expected failure. It dropped the tombstones of the entry server, and now drops those of any server. `ForwardedDeletionTest` crashes the executor.
`PausedRemovalScheduleTest.HoldEitherProtectsOrReportsTheVersion` pauses the executor as before, which is now the first replica.
