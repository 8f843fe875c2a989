# On a versioned SeaweedFS bucket, `erase` left the objects below `x.versions/`

**Found by** an independent test of the connectors.

**How it showed.** `erase` exited with 0, and the objects of files in a directory such as `maps.versions/` stayed readable.

**Cause.** SeaweedFS keeps a key's versions in a directory with that suffix, so its listings omit everything below one. A deletion took a key
without listed versions for deleted.

**Fix.** If HEAD names a version and the listing has none, that version is deleted, and HEAD is asked again. A batch leaves such keys to this
procedure.

**Rejected.** Escaping the suffix changes documented keys, and leaves the existing objects.

**Test.** `test_erases_objects_that_seaweedfs_omits_from_its_listings` in `tests/test_object_stores.py`.
