# A crash of SeaweedFS lost evicted files

**Found by** an independent test of the connectors.

**How it showed.** SeaweedFS was killed during CompleteMultipartUpload. All replicas evicted, and after its next vacuum 1 to 19 of 20 files
were unreadable.

**Cause.** The repeated completion got 412, and haul aborted the upload. SeaweedFS before 4.48 then deletes the object's data, which stay
readable for a while.

**Fix.** See [the decision](../multipart-aborts.md), with its options and cost.

**Test.** `SharedPartsTest.*`, `connectors/seaweedfs_crash_loses_evicted_files.py`.
