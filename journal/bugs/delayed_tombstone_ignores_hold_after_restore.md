# A tombstone that is delayed across a restore of all replicas ignores a new hold (open)

**Found by** reading [the design](../deletion.md). In `decision.m`, `ARCHIVE_PREPARE=false` and `ARCHIVE_ACCEPT=false` give the counterexample.

**Schedule.** A server that is no replica of the truck chooses DELETE, and is paused or cut off before its tombstone arrives. All three replicas are restored from
backups that precede the intent. `hold add` finds no intent, and counts the version. The server then commits its tombstone.

**Cause.** `Decision::write_intent()` writes no manifest for a version that has none, or while the archive is full, and a cluster may have no archive. The restore then erases every trace of the decision,
and replicas merge a tombstone unconditionally.

**Avoidance.** Stop every server before restoring all replicas. An operator had ordered the deletion, or a rule had, before the hold.

| Option | Result |
|---|---|
| Always write the manifest | Nothing could be deleted while the archive is down or full, which is when the disks fill. It does not help without an archive |
| Read the intent once more before the tombstone | Only shortens the window, since the pause can follow that read |
| A replica accepts the executor's tombstone only if it has the accepted DELETE of that ballot | The likely fix. It needs a conditional `SyncRequest`, also to departing replicas, a new ballot after a refusal, and a model of each replica. With a full archive, the DELETE of a lockable object precedes the tombstone and stays exposed |

**Test.** `DelayedTombstoneTest.HoldEitherProtectsOrReportsTheVersion`, an expected failure with the restore, which passes without it.
