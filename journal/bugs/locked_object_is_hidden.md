# A failed removal hid a locked object

**How it shows.** `erase` of an object under S3 Object Lock reported a failure, but `get` then said that the file did not exist, and a delete marker hid the object in the bucket.

**Cause.** The tombstone preceded the deletion, whose first request had no version id.

**Fix.** [An intent, a deletion by version id, and then the tombstone](../removal.md#object-lock).

**Test.** `tests/test_object_lock.py` and `LockScheduleTest`.
