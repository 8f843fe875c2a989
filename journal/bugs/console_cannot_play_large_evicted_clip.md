# The console could not play a large evicted clip

**Found by** an independent test of the operator's tools.

**How it showed.** With S3 at 8 MB/s, the player failed after 16 s on a 200 MB clip whose index is at its end. 0.2.0 loaded it in 0.7 s.

**Cause.** A regression from the fix of [corrupt_object_counts_as_saved](corrupt_object_counts_as_saved.md). Only the SHA-256 of the whole
object was recorded, so the first range waited for a read of all of it, and the console's client timed out after 15 s.

**Fix.** The export of an object above 16 MiB also writes a hash list below `.haul/checksums/`: the state of the SHA-256 after each 4 MiB.
A range reads the list and its own blocks. A missing or damaged list is no loss: the server then hashes the object as before, and the
console repeats a read that has timed out, for up to 40 s.

**Rejected.** Trusting the ETag returns wrong bytes again. Hashes in the export record would enlarge the index and change the peer
protocol. Retries alone help neither `curl` nor a larger clip.

**Cost.** One more PUT and deletion for each large object, and 32 bytes for each 4 MiB. A server of 0.2.0 that removes the object leaves
its list until the scrub of an upgraded one.

**What remains.** [Objects of earlier releases have no list](old_object_delays_first_range.md).

**Test.** `VerifiedReaderTest.*`, `test_range_of_a_large_evicted_file_reads_only_its_block`,
`test_range_of_an_evicted_file_outlasts_the_timeout_of_the_admin_client`.
