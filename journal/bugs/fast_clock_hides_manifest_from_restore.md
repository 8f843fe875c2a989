# A formerly fast clock hid a drained server's manifest from restored replicas

**Found by** a sweep of new seeds, `haul stress cluster --seed 93000870` at 2dd85a2.

**How it showed.** After every disk was restored from a backup, a version that had been removed since then was back, and `get` said that
the archive had lost its object. The fault was in the product.

**Cause.** Manifest sequences never decrease. One server's clock was 14,224 s fast for 11 s, and the other two replicas adopted its
sequence when they read its manifests at a start. A drained server with a correct clock had not read them. It served the removal after the
backup, and its tombstone's manifest was 14,150 s below the replicas' last keys. They read from 60 s before those keys, and so skipped it.
The [fix for a slow clock](slow_clock_hides_manifest_from_restore.md) does not apply, since the writer and the median were both right.

**Fix.** While its last key is over 5 s ahead of the median clock, a server stores the median's time with it. A restored replica reads from
60 s before the earlier of the two, so it never reads less than before.

**Rejected.** Comparing the last key with the clock at the restore fails once the clock has passed that key.

**Cost.** One more metadata entry while the key is ahead. A slow median makes a restore read more manifests.

**What remains**, by the code and not reproduced. A backup has no such entry if release 0.2.0 wrote it, or if the median was fast when the
key was last stored, as on a fast server that knew no peer's clock. `export.rebuild_index` reads every manifest.

**Not examined.** In the same seed, one replica repeated the deletion of the removed version's four objects every 22 s, from 99 s until the
restore at 218 s. No downgrade to 0.2.0 was run with the new entry.

**Test.** `RebuildTest.RestoreStartsAtTheMedianTimeIfTheLastKeyWasAhead`.
