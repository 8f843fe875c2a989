# A delayed DELETE could destroy a version under a later hold

**Found by** the design of [deletions](../deletion.md). It was first listed as a limit; a review judged it removable.

**How it showed.** The reply to a DELETE is lost, the bucket refuses its repetition for an object lock, and the removal is cancelled. The first request
is still in flight, and takes effect after the lock has ended. If `hold add` had succeeded meanwhile, the held version was lost.

**Cause.** A request cannot be recalled, and the hold relied on the object that it names. `models/refusal.m` shows two more ways to the same loss:

- The first executor is only paused. Its DELETE succeeds, and it commits the tombstone, which would also cover any copy (`CONFIRM_DELETION`).
- Only the latest verdict recorded the pending DELETE, so a later cancelled removal hid it (`CANCEL_KEEPS_DANGER`).

| Option | Result |
|---|---|
| `hold add` copies the object to a new key | The first plan. It needs a transfer within the archive and a new kind of key, and covers neither a prefix nor an export that is still to come |
| `hold add` reports the version as endangered | True, but it protects nothing |
| Every such refusal returns the bytes to the replicas | A removal that the operator ordered would no longer complete when its DELETE arrives |
| **`hold add` returns the bytes to the replicas** | Chosen. Repair fetches them, and the exporter already rewrites a lost object from a replica's copy |

**Fix.** The refusal records `endangered_attempt`, which only rises. `hold add` copies it to `retained_attempt`, through a manifest, and succeeds once two replicas have the bytes. Those objects
no longer count as copies. If the DELETE was faster, its removal resumes despite the hold, and the command reports the version as deleted. Without that, my first version kept it listed as lost; it still does if the DELETE arrives during the fetch. In a bucket that may have locks, the executor has a second verdict chosen after its DELETE, and only
then commits the tombstone. That costs one more commit and manifest entry there.

**Cost.** The bytes stay on the disks until the version is deleted, also after the hold's release.

**Tests.** `DelayedDeleteScheduleTest`. `PolicyChecker` exempted every object with a pending DELETE; it now requires that the disks have synced the bytes.

## Open: the DELETE arrives during the fetch

`hold add` reports the version as deleted, and it stays listed and unreadable until the hold's release and a `remove`. `DeleteDuringFetchScheduleTest` is an expected failure.

The design that was examined, and not built, lets that command withdraw the retention, so that the removal resumes. A fetch that is still running can then complete, and a second `hold add` can count the version before
the withdrawal commits. That trades a wrong list for the loss of a held version. A sound fix needs the resumed decision itself to prove that no replica has the bytes or is fetching them.
