# A rebuild from the prescribed copy of a running archive denies exported files

**Found by.** Independent test of restores and rebuilds.

**How it shows.** The archive is copied as [the manual](../../docs/operations.md#backup-and-restore) said: the checkpoints first, and then everything else, in
the order of its keys. A checkpoint falls between the copy of `.haul/catalog/` and that of the manifests. After a rebuild from that copy, every record since the
previous checkpoint is missing, although it was exported before the copy began. `get` exits with 3 or returns an earlier version, `status` has no warning, and
`archive verify` exits with 0. The manual promises that a rebuild names any record that such a copy lacks.

**Cause.** The copy has the earlier checkpoint and roots, and none of the manifests that the later checkpoint has replaced.
`IndexRebuild::check_later_manifests` requires only the manifests that a checkpoint names, and nothing notices a gap after a stream's horizon.

**Test.** `tests/test_rebuild_from_running_archive_copy.py`; `test_copy_that_takes_the_manifests_last_denies_no_file` is an expected failure.

**Fix.** The procedure was wrong: it reversed the order that `models/checkpoint.m` checks. A checkpoint is the only trace of the manifests that it deletes, so it
must be copied after them, and the catalog after both. The manual now says so. A plain copy in key order has that trace too, and then names the missing root.

**Still open** for a copy that takes the manifests after both the checkpoints and the catalog.

| Option | Result |
|---|---|
| Refuse a gap in a stream's numbers | A failed PUT leaves one too, and a stream that is deleted whole leaves none |
| Delete manifests one pass later | Covers only a copy that is shorter than a pass, and delays the erasure of names |
| An object in `s/` that names the checkpoint before each deletion | Sound if `s/` is listed at once. Deleting a damaged checkpoint would then need a second step. Not built |
