# An object that was corrupted under its ETag counted as a copy

**Found by** the developers, and reproduced by an independent test, `recorded_server/corrupt_object_counts_as_saved.py`.

**How it showed.** `send` exited 0 without rewriting it, a ranged download returned wrong bytes, and no loss was counted.

**Cause.** In S3 an unchanged ETag counted as proof, and a failed `get` was not recorded.

**Fix.** A completion without bytes, a handoff and a repair read the object. So does an eviction more than 10 minutes after the completion.
Ranges are verified as in a directory. After a wrong hash, `get` and a whole download make one verified read, which records the loss. A
repeated check joins a slow read, so a large object can finish.

**Rejected or failed.** Hashing sequential reads on the server: `get` reads three ranges at once.

**Cost.** Those downloads. The first range of a large object waits for all of it, and may be answered with "unavailable".
That [broke the console's player](console_cannot_play_large_evicted_clip.md), and was fixed later.

**What remains.** The scrub compares only the ETag. [An earlier eviction](early_eviction_trusts_etag.md) did too, and was fixed later.

**Test.** `UnchangedTagTest.*`, `ObjectReadTest.RepeatedChecksShareOneSlowRead`,
`test_a_failed_get_records_corruption_under_an_unchanged_etag`.
