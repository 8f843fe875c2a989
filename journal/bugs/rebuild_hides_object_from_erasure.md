# After a rebuild, `erase` leaves an object whose manifest was not written

**Found by.** Independent test of replication.

**How it shows.** All disks are lost after a file's object is written and before its manifest is. Under load that holds for some files at any
time. After the rebuild no listing names the file, `archive verify` exits with 0, and `erase --truck` exits with 0 and leaves the object, with the
file's name and content, for good. Retention cannot find it either.

**Cause.** `VersionExport::handle_stored_object` writes the manifest after the object (`version_export.cc`). A rebuild reads
only manifests and checkpoints, and neither the verification nor an erasure looks for objects without a record. Chunks without a record are found
by `ChunkScrub`; complete objects have no such step.

**Options, none of them built.** Deleting objects without a record would destroy the only copy of a saved file, and the objects of
`remove --keep-exported`. A manifest before the object restores versions that have no bytes, which hide their names' earlier versions. Adopting
the object needs its name, which a hashed key lacks, and an ordinal. The likeliest fix is an API call that lists a truck's remaining objects, so
that `erase --truck` names them and exits with 1.

**Test.** `test_erase_deletes_an_object_whose_manifest_was_not_written`.

Open.
