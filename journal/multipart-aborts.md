# Stores whose multipart objects share their bytes with an open upload

**Problem.** SeaweedFS before 4.48 completes a multipart upload in two steps: it creates the object from the parts' chunks, and then forgets
the upload. After a crash between them, an abort deletes those chunks, whether haul or the store's own cleaner sends it
([issue 11382](https://github.com/seaweedfs/seaweedfs/issues/11382)). The object stays readable until the next vacuum, so no read shows it.

**Decision.** These rules apply while `Target::may_share_parts()` holds, to objects with a multipart ETag:

1. An upload whose completion was sent is not aborted by its writer.
2. An object without an export record is trusted only by the writer whose completion has succeeded and whose upload is no longer listed. Anybody
   else replaces it under its tag. A record on the replica's own disk counts, even if a quorum read lacks it.
3. Any other replica with the object's bytes lists the key's uploads before it evicts. If one is open, it replaces the object.
4. A writer lists the key's uploads before its completion, and aborts them after its success. A replacement draws its part size, and so gets
   another ETag. None of the listed uploads can then meet its condition, so no abort meets a completion.

A reverse proxy may replace the `Server` header, so the rules apply unless it names Amazon S3, MinIO, or SeaweedFS from 4.48 on.

**Rejected.**

- Requiring 4.48 in the manual protects nobody who runs 4.18, the release in conda-forge.
- Evicting no multipart object fills the disks.
- Omitting the abort leaves it to the cleaner.
- Repeating the completion without its condition: 4.18 then recognizes the upload, and deletes its parts with their data.
- Rule 3 alone trusts an object whose upload the cleaner has aborted. Rule 2 alone misses a slow replica that replaces a recorded object.
- At first rule 3 applied to the writer too. The script's control, whose store ignores aborts, showed that one upload that stays open then
  repeats the write without end. Now it costs one write per replica.
- At first only a committed record counted for rule 2. A writer's commit can reach one replica before the two that this replica reads, and it then
  replaced a sound object: 3 of 96 runs of `test_exports_each_file_once_and_serves_it_after_eviction` under load. Now it commits the record itself.
- A temporary key and CopyObject write each file twice, and a default retention would keep both.
- One streamed PUT cannot repeat a part, and needs another interface for request bodies.

**Cost.** On such a store, four listings of uploads per multipart file, and a second transfer after an interrupted completion or a takeover.
A replacement's parts are up to 64 KiB larger than `part_size`.

**What remains.** Objects that an earlier release has doomed and recorded. `haul archive verify` finds them only after the vacuum.

**Tests.** `SharedPartsTest.*`, `S3UploadsTest.*`, `connectors/seaweedfs_crash_loses_evicted_files.py`.
