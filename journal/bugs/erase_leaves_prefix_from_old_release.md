# A removal missed the keys that release 0.1 gave to long names

**Found by** an independent test of the operations, `operations/erase_leaves_prefix_from_old_release.py`.

**Cause.** The purge derived only the present keys, and release 0.1 hashed more names.

**Fix.** For a migrated version it also derives the former keys.

**Cost.** Up to two more listings.

**Test.** `MigratedPurgeTest.DeletesThePrefixOfANameWhoseKeyHasChanged`.
