# A delayed DELETE can destroy a version under a later hold (open)

**Found by** the design of [deletions](../deletion.md). It was first listed as a limit; a review judged it removable.

**How it shows.** The reply to a DELETE is lost, the bucket refuses its repetition for an object lock, and the removal is cancelled. The first request
is still in flight, and takes effect after the lock has ended. If `hold add` has succeeded meanwhile, the next check of the object reports the held version as lost.

**Cause.** A request cannot be recalled, and the hold relies on the object that it names.

**Proposed fix.** The state already records the pending DELETE (`find_object_with_pending_delete`). `hold add` copies each such object to a new key, and
commits that record before it succeeds. `models/` needs the rule first.

**Test.** No expected failure yet. `PolicyChecker::check_deleted_object` exempts exactly these objects; the fix deletes that exemption.
