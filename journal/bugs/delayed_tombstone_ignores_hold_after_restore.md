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

## A request to the archive that outlasts the restore

A request that a replica has sent to the archive cannot be recalled. If the intent is in no manifest, that request can take effect after the replica's stop, the restore of all replicas, the archive check and
`hold add`. So can one of a paused replica that was replaced before the restore. The held version is then lost. The removal has not reported success, and the request must last as long as the restore.

| Intent without a manifest | Late request | State |
|---|---|---|
| The version is not exported | The tombstone's manifest, which the next archive check merges | Fixed |
| It has chunks, or its running export may be locked | The DELETE of a chunk or of the object | Fixed |
| The archive is full | The object's DELETE | Open; `FullArchiveScheduleTest` is an expected failure |

In each, the disks and the archive are exactly as in a run without the removal, so `hold add` must succeed. Only the executor can prevent the loss, by leaving a trace before it sends the request.

**In a full archive** it can write none. Either `remove` frees nothing there, although the manual promises that it does, or `hold add` copies every held version after any restart that could be a restore.
A marker that the executor deletes first would tell it when to copy, but nothing shows when that marker may be written again.

**For an unexported version** the tombstone's manifest now follows two others, each acknowledged: one with the prepared ballot, which is harmless when late, and one with the accepted DELETE, which a later ballot
supersedes. One is too few, since a takeover cannot tell whether it arrived before `hold add` succeeded (`ANNOUNCE_PREPARE` and `ANNOUNCE_ACCEPT` in `decision.m`). A decision marks its order if it has skipped a manifest.
The purge, the checkpoint, the export and the events all use `ManifestWriter`, so that alone adds the steps. They cost two more batched manifests for each such deletion. `UnarchivedIntentScheduleTest` and `LateManifestScheduleTest` show it.

Ending a dead writer's stream by a conditional PUT of its next number was rejected: a manifest's key ends with its hash, and a stream's first manifest is unknown.

**Chunks and lockable objects** are deleted before the tombstone's manifest, so their intents now take the path of an exported version, with a manifest for each step. Without that, `LateObjectDeleteScheduleTest` lost the held
version, and `LateChunkDeleteScheduleTest` its chunks. Such a removal costs two or three more manifests, and one of a version with chunks waits while the archive is down. Deleting the chunks after the tombstone's manifest would avoid
that wait, but the sweeps and the scrub delete them too, and know nothing of manifests.

**Not covered:** a writer that survives the restore, which only a paused replica that was replaced does.

`PolicyChecker` misses the first loss, since it merges all states that it has seen and so already has the tombstone. That test reads the version instead. Random seeds restore no disks during a deletion.
