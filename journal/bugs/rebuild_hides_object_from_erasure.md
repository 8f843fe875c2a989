# After a rebuild, `erase` leaves an object whose manifest was not written

**Found by.** Independent test of replication.

**How it shows.** All disks are lost after a file's object is written and before its manifest is. Under load that holds for some files at any
time. After the rebuild no listing names the file, `archive verify` exits with 0, and `erase --truck` exits with 0 and leaves the object, with the
file's name and content, for good. Retention cannot find it either.

**Cause.** `VersionExport::handle_stored_object` writes the manifest after the object (`version_export.cc`). A rebuild reads
only manifests and checkpoints, and neither the verification nor an erasure looks for objects without a record. Chunks without a record are found
by `ChunkScrub`; complete objects have no such step.

**Test.** `test_erase_deletes_an_object_whose_manifest_was_not_written`.

Open.
