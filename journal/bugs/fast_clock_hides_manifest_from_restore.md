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

[A later fix](fast_clocks_hide_manifest_from_restore.md) covers backups without that entry, such as those of a fast median.

**A wrong lead.** In the same seed, one replica repeated the deletion of the removed version's four objects every 22 s. Temporary logging
showed that this is the archive's scrub, which deletes the objects of late PUTs in each pass; the seed sets its interval to 18.5 s, not a week.

**Not examined.** No downgrade to 0.2.0 was run with the new entry.

**Test.** Manifest streams have replaced the keys by time. `DrainedWriterScheduleTest.BackupsFromFastClocksRestoreALaterRemoval` and
`ManifestStreamTest.ARestoreReadsExactlyTheManifestsBeyondItsCursors` cover them, and `tests/test_manifest_streams.py` covers the old keys.

## A second seed

`haul stress cluster --seed 93004390` failed at 2dd85a2 with the same cause, and passes with this fix.

**How it showed.** After every disk was restored from a backup, `get` answered "not found" for a version that had been saved, exported and
evicted since the backup. The agent had deleted its file. The fault is in the product, not in the simulation.

**Cause.** A manifest's sequence is the larger of the time in milliseconds and the successor of the last one that its writer wrote or read.
A restored replica reads from 60,000 below its own last sequence. Nothing keeps the sequences of different servers within that distance.
Temporary logging of each write and each pass showed:

| Time | Event |
|---|---|
| 12.3 s | The clock of server-2 is 68 days fast. It writes sequence 1905905479001 |
| 15.9 s | Servers 3, 4 and 5 read the recent manifests, and continue from that range. Server-1 reads none |
| 34.3 s | Every disk is backed up. The median clock is correct within 5 s |
| 39.2 s | Server-1 writes the manifests that name the file, 1900000035001 and 1900000035002 |
| 107.7 s | Every disk is restored |
| 108.3 s | Servers 2 to 5 start passes with last sequences of 1905905482008 or more, and so skip both. Server-1 starts no pass |
| 111.1 s | `get` answers "not found" |

The seed passes if the passes after the restore read every manifest, so the archive has the version.

The design relies on each server finding its own later manifests. By the code, `IndexRestoration::advance_restoration` accepts the history
of peers that have finished their passes, which would explain why server-1 read nothing. That step was not traced.

The fix of [the slow clock](slow_clock_hides_manifest_from_restore.md) worked: server-1, whose clock was 2 days slow, used the median.
A correct clock would have given it sequences in the same range. The writer was an active member throughout.

**Not established.** Whether one fast clock suffices without the seed's other faults; whether 0.2.0 is affected; whether a later restart
finds the version. By the code, `export.rebuild_index` recovers it, and removals can be missed in the same way; neither was run.
