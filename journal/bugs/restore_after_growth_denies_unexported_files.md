# With an archive, a restore across a handoff denies unexported files

**Found by.** Independent test of restores and rebuilds.

**How it shows.** Three servers with an archive have 10,000 exported files of a truck and a committed prefix of its log, and are backed up. Three servers are
added, which become that truck's replicas. All hosts are lost; the first three are restored, and the others start empty. For about 4 s, ready servers answer
`get --partial` with exit code 3. The time grows with the index. The manual promises exit code 75 until the records have reached their replicas.

**Cause.** `CatchUpState::needs_former_replicas` is false with an archive, which has no record of an unexported version. Only the former replica's audit
offers it.

**Test.** None, since the duration depends on the machine. `tests/reproductions/operations/restore_after_growth_denies_files.py` has the steps without an archive.

Open.
