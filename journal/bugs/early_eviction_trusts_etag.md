# An early eviction trusted the ETag of an S3 object

**Found by.** Code review (RS3), and the review of its fix.

**How it showed.** A proxy corrupted an object under its ETag. The server evicted its intact copy, and `get` exited 1.

**Cause.** [The fix of RS3](corrupt_object_counts_as_saved.md) read the object before a late eviction only. Within 10 minutes of
the completion it trusted the verified write.

**Fix.** A verified write is evidence for 5 s on every replica, as it already was on the writer. The other replicas take its time from
the version's first manifest. They read the object if that is older, if the writer did not evict, or if they may be the writer themselves.

**Rejected.** Reading on every replica downloads every object twice. It would not remove the interval between a check and the eviction:
reading a large object takes longer than 5 s, and corruption in that interval equals corruption after the eviction. A scrub that reads
every S3 object saves nothing, since a copy that could repair the object is read before its eviction.

**Cost.** A replica that is more than 5 s late, or whose clock differs by that much, downloads the object.

**Test.** `UnchangedTagTest.ReadsANewObjectBeforeItEvictsTheCopyAfterARestart`, `UnchangedTagTest.ReliesOnTheWriteOfAnotherReplicaOnlyForSeconds`.
