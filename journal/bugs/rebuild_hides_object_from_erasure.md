# After a rebuild, `erase` leaves an object whose manifest was not written

**Found by.** Independent test of replication.

**How it shows.** All disks are lost after a file's object is written and before its manifest is. Under load that holds for some files at any
time. After the rebuild no listing names the file, `archive verify` exits with 0, and `erase --truck` exits with 0 and leaves the object, with the
file's name and content, for good. Retention cannot find it either.

**Cause.** `VersionExport::handle_stored_object` writes the manifest after the object (`version_export.cc`). A rebuild reads
only manifests and checkpoints, and neither the verification nor an erasure looks for objects without a record. Chunks without a record are found
by `ChunkScrub`; complete objects have no such step.

**Rejected.** Deleting objects without a record would destroy the only copy of a saved file, and the objects of
`remove --keep-exported`. A manifest before the object restores versions that have no bytes, which hide their names' earlier versions. Adopting
the object needs its name, which a hashed key lacks, and an ordinal.

**Fix.** `GET /v1/archive/objects` lists a truck's two directories. After the erasure of a whole truck, the command names each object there that
is neither kept by a removal nor recorded since, and exits with 1. It deletes none, since a hold or a cluster of 0.1 may need it. An export that
is running may still record or delete its object, so a key must stay for 10 s.

**Cost.** Two listings, and the archive must answer even if the truck has no version.

**Open** for an erasure by prefix or age, for one without `--truck`, and for retention: a key need not show its name, and shows no age.

**Test.** `test_erase_names_an_object_whose_manifest_was_not_written`. `test_erase_by_prefix_names_an_object_without_a_manifest` is an expected failure.
