# A rebuild from the prescribed copy of a running archive denies exported files

**Found by.** Independent test of restores and rebuilds.

**How it shows.** The archive is copied as [the manual](../../docs/operations.md#backup-and-restore) says: the checkpoints first, and then everything else, in
the order of its keys. A checkpoint falls between the copy of `.haul/catalog/` and that of the manifests. After a rebuild from that copy, every record since the
previous checkpoint is missing, although it was exported before the copy began. `get` exits with 3 or returns an earlier version, `status` has no warning, and
`archive verify` exits with 0. The manual promises that a rebuild names any record that such a copy lacks.

**Cause.** The copy has the earlier checkpoint and roots, and none of the manifests that the later checkpoint has replaced.
`IndexRebuild::check_later_manifests` requires only the manifests that a checkpoint names, and nothing notices a gap after a stream's horizon.

**Test.** `test_rebuild_denies_no_file_that_was_exported_before_the_copy`.

Open.
