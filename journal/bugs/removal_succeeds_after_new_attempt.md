# A removal succeeded without deleting, once a new attempt had opened

**Found by** code review.

**Cause.** The purge deletes nothing of a live version, and reported success. If the attempt was abandoned, the object stayed.

**Fix.** While that attempt is incomplete, the removal fails with exit code 75 and names the key. Repeating it covers the attempt and
deletes the object.

**Rejected or failed.** Deleting the covered objects anyway: an attempt that began before the tombstone may rely on one
(`DELETE_REREADS_ATTEMPTS=false` in `models/archive.m`).

**Cost.** None.

**What remains.** The servers do not finish such a removal by themselves. Since 0.3 that holds only for [a tombstone without an intent](audit_reports_object_of_failed_removal.md).

**Test.** `PurgeTest.NamesTheObjectThatALaterAttemptRetains`.
