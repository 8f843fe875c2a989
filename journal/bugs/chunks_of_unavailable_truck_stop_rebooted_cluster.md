# After a power failure with two dead servers, one truck's chunks stop every query

**Found by** an independent test of the fixes for archive outages. With `commit_through_archive`, five of seven servers return after a reboot. `get` exits with 75 for a truck whose three replicas
are running: the server "has not read the export target since its start". It needs only one other truck with two dead replicas and a chunk in the archive.

**Cause.** Every pass over the unread manifests ends with `restore_chunk_attempts`, which needs a quorum's commit for the chunks of every truck. [The fix for manifests](two_dead_servers_stop_rebooted_cluster.md) omits it.

**Test.** `tests/test_chunks_beside_dead_servers.py`.

**Fix.** The state of a chain of chunks is restored like a numbered manifest. Without a quorum, the truck's replicas store it and other servers skip it.
A rebuild from empty disks still needs every commit. No model was changed: the stored state is what a commit that reaches one replica leaves.
