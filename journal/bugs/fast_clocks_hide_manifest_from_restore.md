# A majority of fast clocks hid later manifests from restored replicas

**Found by** code review of [the fix for one fast clock](fast_clock_hides_manifest_from_restore.md), and then scripted in the simulation.

**How it showed.** All replicas were backed up while their clocks were 10 minutes fast. After the correction, a drained server removed a
version. Once the backups were restored, that version was back, without its object.

**Cause.** A restored replica reads from 60 s before its restore sequence: the earlier of its last key and the median time of that key.
Only the clocks kept other servers' later manifests above it. A writer with a slow median failed in the same way.

**Fix.** Peer frames carry the highest restore sequence of any server, and no manifest is written more than 25 s below it, whatever the
clocks say. A server stores that value while its own is lower, so it survives restarts. `models/manifest_order.m` was checked first.

**Rejected.** Spreading the last keys themselves: one fast clock would then move every server's sequences, and each replica would download
every object before eviction. Reading all manifests after a restore: a reboot of all hosts and an upgrade look the same, and would suspend the
cluster for a whole rebuild.

**Cost.** One field in each peer frame, which release 0.2.0 skips. After most clocks were fast, all servers keep the high sequences, as
those with the fast clocks did before.

**Second fix.** A writer of release 0.2.0, or one that no frame of that replica has reached, lacks the value. Only a read of all manifests finds
its manifest. `ManifestSweep` does that after each start of a member, in the background and newest first, and commits what the disk lacks.
It costs one GET for each manifest and start, at `scrub_objects_per_second`.

**Failed design.** Sweeping only after a server's own archive check, with a stored position: `models/rebuild.m` showed that a second fault can
then leave no replica with a pending sweep (`SWEEP_AT_EVERY_START=false`).

**What remained in 0.2.1.** The answer was wrong until the sweep reached that manifest.

**Rejected: waiting for the sweep before answering "absent".** A reboot of all hosts, and an upgrade of all, look like that restore. At the
default of 40 manifests a second, 100,000 manifests take 42 minutes and a million 7 hours, and a busy server writes 10 a second. For that long, `list`,
`erase` and `get` of an unknown name would exit 75 after every power failure. It would not even suffice: the hidden manifest may hold a removal or a
later version, so every answer would have to wait. Waiting only while the restore sequence is ahead of the clocks misses each restore after real
time has passed it, and would suspend a cluster whose clocks a reboot has corrected.

**Final fix.** [Manifest streams](../manifest-streams.md) replace the times, the restore sequence and the sweep.

**Test.** `DrainedWriterScheduleTest.BackupsFromFastClocksRestoreALaterRemoval`, `ManifestStreamTest.ARestoreReadsExactlyTheManifestsBeyondItsCursors`,
`test_possible_backups_of_the_previous_release_take_uploads_and_read_every_manifest`.
