# Erasure keeps names, sizes and hashes (open)

**Found by.** Code review (RS21).

**How it showed.** After `erase --yes`, the name and SHA-256 remain in the index journal and in the archive's manifests.

**Cause.** A tombstone has the key of its version, and must outlast every old disk and backup.

**Why it stays open.** See [erasure_leaves_crashed_batches](erasure_leaves_crashed_batches.md). Hashed keys for tombstones were
not tried.

**Test.** `tests/known_issues/recorded_server/erasure_keeps_names.py`.
