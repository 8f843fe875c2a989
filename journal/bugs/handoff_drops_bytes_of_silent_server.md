# A handoff dropped committed bytes that only a silent server had

**Found by** code review.

**How it showed.** Two replicas committed 300 kB. One was restored from a backup, and learned the size but could not fetch the bytes.
The other stopped and was drained. The handoff ended, and every server then returned a prefix of 1,000 bytes as a success.

**Cause.** [After 30 s](lost_object_blocks_replacement.md), a repair took the silence of a leaving server as proof that it lacked the bytes.
After the handoff no source stored them, so invariant 6 of `docs/versions.md` dropped their size.

**Fix.** That repair fails with a timeout, and the receiver skips the version only if a quorum read succeeds: two replicas store the size, as with a lost
object, or two never acknowledged it. `models/only_copy.m` fails with `AWAIT_SILENT=false`.

**Failed attempt.** Treating the silence as any other unavailability made lost objects block the replacement again.

**Cost.** If a dead server had spread the size of uncommitted bytes, and the others have restarted since, the handoff waits for `remove --lost`,
the truck, or the removal of the file. A [later replacement](stale_size_blocks_replacement.md) does not wait again.

**Test.** `LastCopyOfTailTest.DrainWaitsForASilentHolderAndNamesTheFile`, `LastCopyOfTailTest.DeclarationOfTheLossEndsTheWaitForASilentHolder`.
