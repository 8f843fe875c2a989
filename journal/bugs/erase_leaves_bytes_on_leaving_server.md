# A leaving server kept erased bytes until its handoff ended

**Found by** an independent test of the core: core/erase_leaves_bytes_on_leaving_server.py.

**Cause.** Tombstones went only to the new replicas, and a departing server discarded every state that it was sent.

**Fix.** A removal also sends its tombstone to the departing servers, which merge it and free their copies. That message is not acknowledged, so `erase` names them and exits with 75 while the handoff runs
([erased_truck_returns_with_absent_server](erased_truck_returns_with_absent_server.md)).

**Cost.** One message per departing server and removed version.

**Test.** `ErasureInHandoffTest.LeavingServerFreesARemovedCopy`. The script now stops at the exit code 75, so
`test_erase_exits_with_75_and_the_leaving_server_frees_the_bytes` replaces it: it expects that code, and searches every server's data files for the bytes during the handoff.
