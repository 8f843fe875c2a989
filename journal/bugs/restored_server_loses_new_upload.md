# A server on a backup reused ordinals while the archive was down

**Found by** the developers, and reproduced by an independent test, `recorded_server/restored_server_loses_new_upload.py`.

**How it showed.** `send` exited 0. When S3 returned, an old tombstone deleted that file, and an older version of another was the latest.

**Cause.** A single server waited at most 5 s for the manifests after its last one, and a cluster never looked for them.

**Fix.** `RestoreDetector` keeps the store's id and change sequence number in POSIX shared memory. A store that is behind it, or finds none,
may be a backup, and says so in its catch-up replies. If that holds for every replica of a partition, the server suspends all answers until
it has restored the manifests after its last one. Those include all that it wrote itself, whatever its clock; a cluster starts a minute
earlier, for those of other servers.

The suspension ends once each of a server's partitions has a replica that has read them. A server that dies meanwhile, or alone cannot reach
the archive, thus stops no other; the first version of the fix let it. `ServerCondition::is_rebuild_local` tells that case from `rebuild_index`.

**Rejected or failed.** Always waiting: every restart during an outage would stop uploads. The directory marker: it is part of a backup of
the host. Ordinals that cannot collide: the lost history may have any epoch, and the field is too short for a time. Reading all manifests
after each cold start of a cluster: that takes hours.

**Cost.** After a reboot, a single server waits for the archive without limit, as does a cluster whose replicas have all rebooted. So does
the first start after the upgrade, unless a peer runs. Besides that flag, one appended field, `SourceStanding::may_lack_history`; release 0.2.0 counts as
intact. One file of 24 bytes in `/dev/shm`.

**What remains.** A snapshot that includes the memory, or an intact disk whose archive another host has continued, looks like a restart. A
single server then still reads the newer manifests if the archive answers within 5 s. A manifest is missed if its writer's disk is not among
the restored ones and its clock was over a minute behind.

**Open: with the agent's state restored too.** Such replicas grant the agent a lost epoch again while the archive is down. If it then resumes a file whose partial version was removed in the lost history, it deletes the file
as saved, and the archive's tombstone covers it later. `RestoredAgentAndReplicasScheduleTest` shows the loss, as an expected failure. Two fixes were examined, and neither was built:

- Resuming no stored id before the archive check gives the file a new id, which no tombstone covers. But every agent that restarts during such an outage would send its unfinished files again from the start.
- Skipping a tombstone that covers an attempt which was opened before the check needs that fact on the disks, and in the archive for the next rebuild. Today it is only in the memory of one process.

**Test.** `test_servers_on_backups_wait_for_the_archive`; `ArchiveScheduleTest.BackupsOfEveryDiskDenyNoLaterFile`, with the planted bug
`restored_disks_are_trusted`; `ArchiveScheduleTest.RestartsAndRollingRebootsDoNotWaitForTheArchive` for the availability.
