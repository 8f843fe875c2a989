# A removal left a noncurrent object while versioning was suspended

**Found by** an independent test of the connectors, `connectors/remove_leaves_version_in_suspended_bucket.py`.

**Cause.** Versions were listed only if the response to the DELETE reported a delete marker.

**Fix.** They are always listed. A refusal of that listing is ignored only if the response showed no sign of versioning.

**Cost.** One request per deleted key.

**What remains.** A server that reports nothing and also denies `ListBucketVersions` looks unversioned.

**Test.** `test_remove_deletes_noncurrent_objects_while_versioning_is_suspended`.
