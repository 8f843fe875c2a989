# A slow clock hid a server's manifests from restored replicas

**Found by** a sweep of new seeds, `haul stress cluster --seed 91000727`.

**How it showed.** After every disk was restored from a backup, a version that had been removed since then was back, and `get` said that
the archive had lost its object.

**Cause.** A manifest's key starts with its writer's clock, and a restored replica reads from 60 s before its own last key. That relied on
each writer reading its own later manifests. Here a drained server, whose clock was 103 s slow, had served the removal. It has no
partition, so it read nothing, and the tombstone's manifest was below the range of the others. By the code, the same would hide the
exports of a slow server that had left the cluster after the backup.

**Fix.** The key takes the later of the server's clock and the lower median of the clocks that it knows. One fast clock cannot raise that
median.

**Cost.** None; no format changes.

[A later fix](fast_clocks_hide_manifest_from_restore.md) covers a writer whose median is slow too.

**Test.** Manifest streams have replaced the keys by time. `DrainedWriterScheduleTest.BackupsFromFastClocksRestoreALaterRemoval` and
`ManifestStreamTest.ARestoreReadsExactlyTheManifestsBeyondItsCursors` cover them, and `tests/test_manifest_streams.py` covers the old keys.
