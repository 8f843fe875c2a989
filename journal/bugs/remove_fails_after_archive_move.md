# No evicted version could be removed after the archive had moved to a plain directory

**Found by** an independent test of the connectors, `connectors/remove_fails_after_archive_move.py`.

**Cause.** The purge of a copy required an external target.

**Fix.** It also accepts a target that has the object.

**Cost.** One request, on such a target.

**Test.** `PurgeTest.DeletesAnEvictedObjectAfterTheArchiveHasMovedToAPlainDirectory`.
