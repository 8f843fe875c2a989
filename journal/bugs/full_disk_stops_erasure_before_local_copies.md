# An erasure stopped before the versions that would have freed space

**Found by.** Independent test of the core (`core/full_disk_stops_erasure_before_local_copies.py`).

**How it showed.** On a full disk, `erase --truck` removed 625 evicted versions and exited with 75. Each repetition failed on the same 79, and never
reached a prefix of 32 MiB.

**Cause.** A full disk [refuses tombstones without a copy](removals_without_copy_exhaust_reserve.md), and the command ended after 16 temporary
failures in a row.

**Fix.** It counts failures separately for versions whose bytes are only on the servers, and goes on with those. The first run then frees
the space, and the second finishes.

**Cost.** An erasure that has stopped still reads the remaining pages of the list.

**Test.** `test_failures_of_exported_versions_do_not_stop_the_erasure_of_local_bytes` in `tests/test_erasure.py`.
