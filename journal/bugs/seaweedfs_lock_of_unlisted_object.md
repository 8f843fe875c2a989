# On SeaweedFS, the lock of an object below `x.versions/` is not seen

**Found by** an independent test of the S3 client.

**How it shows.** `erase --dry-run` selects a version under a legal hold, with `locked_count` and `unknown_lock_count` at 0. `erase` then counts
it as a failure instead of `locked`. The version stays readable.

**Cause.** SeaweedFS lists no versions below a directory with that suffix. The deletion then uses the version that HEAD names, but
`S3LockReader::Check::list_versions` takes the empty listing for an object without locks.

**Test.** `tests/test_seaweedfs_unlisted_lock.py`.

**Fix.** Below such a directory, an empty listing leads to queries for the locks of the current version.

**Open.** The lock of an earlier version there shows only when its deletion fails.
