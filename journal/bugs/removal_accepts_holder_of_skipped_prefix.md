# `cluster remove` accepted the holder of a skipped only copy

**Found by** an independent test; it is what remained of [the case of several copies](handoff_ends_during_resumed_copy.md).

**How it showed.** One holder of a committed prefix lost its disk before the third replica had the bytes. The other was removed while its reads failed for
over a minute. If that disk recovered, `get --partial` kept failing until the server was added again, and discarding the disk lost the bytes. Release 0.2.0 waited.
A second independent test replaced three servers with read errors one at a time; every command succeeded, and no member had the prefix.

**Cause.** The handoff [skips an unreadable only copy](damaged_uncommitted_copy_blocks_handoff.md), and the removal checked only the map. Repairs ask a server
outside the map only after its offer, and it made none while its quorum read failed.

**Fix.** Each replica's report in etcd names the former holders whose bytes it lacks. Without `--lost`, `cluster remove` exits with 75 while a report names the server,
or while no replica of some partition has scanned its index since its start. A former holder outside the map offers its copy.

**Rejected.** Waiting in the handoff: a single disk fault in uncommitted bytes would block it for good. A field in the drained server's own report:
a server with a failing disk is often stopped, and then has no report.

**Cost.** Words at the end of the report, which release 0.2.0 ignores, as does its `cluster remove`. A refusal takes 5 s. The replicas do not learn that a former holder's disk
was replaced, so its removal then needs `--lost`, or the file must be sent again or removed.

**Test.** `test_remove_is_refused_while_the_server_has_a_skipped_only_copy`, and in `LastCopyOfTailTest`: `RemovalIsRefusedUntilTheHolderHasSuppliedTheTail`,
`SendingTheFileAgainPermitsTheRemovalOfTheHolder`, `RemovingTheFilePermitsTheRemovalOfTheHolder` and `TailSurvivesTheRemovalOfAHolderWhoseDiskRecovers`.
The first and the last were seen to fail without the fix. `SequentialRemovalTest` covers the second case.

**Also shown by** `core/sequential_removals_leave_every_copy.py`.
