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

**Tests.** `DelayedTombstoneTest` was an expected failure. It dropped the tombstones of the entry server, and now drops those of any server. `ForwardedDeletionTest` crashes the executor.
`PausedRemovalScheduleTest.HoldEitherProtectsOrReportsTheVersion` pauses the executor as before, which is now the first replica.

## Open: a request to the archive that outlasts the restore

A request that a replica has sent to the archive cannot be recalled. If the intent is in no manifest, that request can take effect after the replica's stop, the restore of all replicas, the archive check and
`hold add`. So can one of a paused replica that was replaced before the restore. The held version is then lost. The removal has not reported success, and the request must last as long as the restore.

| Intent without a manifest | Late request | Expected failure |
|---|---|---|
| The version is not exported | The tombstone's manifest, which the next archive check merges | `UnarchivedIntentScheduleTest` |
| The archive is full | The object's DELETE | `FullArchiveScheduleTest` |

In both, the disks and the archive are exactly as in a run without the removal, so `hold add` must succeed. Only the executor can prevent the loss, by leaving a trace before it sends the request.

**In a full archive** it can write none. Either `remove` frees nothing there, although the manual promises that it does, or `hold add` copies every held version after any restart that could be a restore.
A marker that the executor deletes first would tell it when to copy, but nothing shows when that marker may be written again.

**For an unexported version** a fix exists, and is not built. The tombstone's manifest would follow two others, each acknowledged and then confirmed by a read of the tombstone: one with the prepared ballot, which is harmless when late,
and one with the accepted DELETE, which a later ballot supersedes. One is too few, since a takeover cannot tell whether it arrived before `hold add` succeeded. The checkpoint, the export and the events also write such
states to manifests, and chunks and lockable objects are deleted before any manifest, so all of them need that step and a mark on the ballot. A refusal for a lock must then reach the archive too.
That changes every deletion of an unexported version, and was judged a greater risk than this schedule shortly before a release.

`PolicyChecker` misses the first loss, since it merges all states that it has seen and so already has the tombstone. That test reads the version instead. Random seeds restore no disks during a deletion.
