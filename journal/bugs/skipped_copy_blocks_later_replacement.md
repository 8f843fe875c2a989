# A skipped only copy blocks the later replacement of a dead replica (open)

**Found by** an independent test of [the dropped size](stale_size_blocks_replacement.md). Release 0.2.0 already waits at the first drain.

**How it showed.** A handoff had skipped a damaged only copy. When a replica of that file died later, its drain waited for it, even after `remove --lost` of the holder.

**Cause.** The former holder's size keeps counting, so no quorum read drops it, and the silent replica may have the bytes.

**Rejected**, by argument; neither was built. Trusting the dead replica's earlier answer that it lacks the bytes: repairs keep reading from the former holder, even from
a removed one that offers its copy, so the replica may have fetched them since, without any restart that would void the answer. Recording the dead replica as
another former holder: it never answers, so an empty disk on the first holder would no longer make the prefix readable.

**Workaround.** Declare the dead replica lost, or send again or remove the file that `haul status` names.

**Test.** The expected failure `LastCopyOfTailTest.SkippedCopyDoesNotBlockALaterReplacement`, which also checks the declaration.
