# On a versioned SeaweedFS bucket, `erase` left objects

**Found by** an independent test of the connectors.

**How it showed.** With the directories `camera/` and `camera-rear/`, `erase` exited with 0 and left 50 of 1,150 objects.

**Cause.** A batch took a key for deleted if a truncated page lacked it and had a greater one. SeaweedFS fills pages in the order of
directory entries.

**Fix.** A page proves absence only for a key that follows the marker and precedes the last key in both orders. Other keys are deleted or
listed by themselves. The same holds for the shared listings of prefixes, whose marker also no longer equals a directory's name: by its
source, SeaweedFS skips that directory. A truncated listing of one key's versions or uploads that lacks the key is an error.

**Rejected.** Batches within one directory would cost a listing per directory on every store.

**Test.** `S3BatchesTest.*`, `connectors/seaweedfs_erase_leaves_objects.py`.
