# With an archive, a restore across a handoff denies unexported files

**Found by.** Independent test of restores and rebuilds.

**How it shows.** Three servers with an archive have 10,000 exported files of a truck and a committed prefix of its log, and are backed up. Three servers are
added, which become that truck's replicas. All hosts are lost; the first three are restored, and the others start empty. For about 4 s, ready servers answer
`get --partial` with exit code 3. The time grows with the index. The manual promises exit code 75 until the records have reached their replicas.

**Cause.** `CatchUpState::needs_former_replicas` is false with an archive, which has no record of an unexported version. Only the former replica's audit
offers it.

**Test.** `RestoreAcrossGrowthTest` with an archive.

**Fix.** Such a partition [awaits records](../restore_across_growth.md) with an archive too, apart from the set that the manifests fill. Until then the replicas
store and announce it as unfilled. The simulation's restore across growth now also runs with an archive.

**Wrong guess.** The first version waited for every server of the map, and 5 of 40 chunk seeds stalled: after the loss of all disks, a drained server was
switched off. With an archive, a drained server is therefore awaited only while it answers, and the unexported versions on its backup are absent if it
starts late.

**Cost.** After a change of the members, a rebuild waits for every member, not only for each truck's replicas.
