# An early eviction trusts the ETag of an S3 object (open)

**Found by.** Code review (RS3), and the review of its fix.

**How it showed.** A proxy corrupted an object under its ETag. The server evicted its intact copy, and `get` exited 1.

**Cause.** [The fix of RS3](corrupt_object_counts_as_saved.md) reads the object before a late eviction only. Within 10 minutes of
the completion it trusts the verified write, and so does the S3 scrub.

**Why it stays open.** Reading would detect it, at two more downloads of every object. That was not tried.

**Test.** `tests/known_issues/connectors/early_eviction_trusts_etag.py`.
