# A removal left the parts of an unrecorded prefix

**Found by** the developers.

**Cause.** A prefix's key cannot be derived, and no listing of objects shows an unfinished write.

**Fix.** The exporter first writes the rest of the key as a name below `.haul/prefixes/`. The purge lists those names and deletes their
keys, which includes unfinished writes.

**Rejected or failed.** Listing multipart uploads by prefix: a directory names its temporary files by a hash of the key.

**Cost.** One object per exported prefix, and one listing per purge.

**Test.** `PurgeTest.DeletesTheUnfinishedWriteOfAPrefix`.
