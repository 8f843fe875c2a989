# An erased truck's file returned with an absent server

**Found by** the developers, who had recorded it as a caveat; recorded_server/erased_truck_returns_with_absent_server.py shows it. `erase` exited with 0
while a server was down. That server alone held an uncommitted file, which became readable everywhere after its return.

**Cause.** `erase` listed the versions from the first two replicas that answered. It therefore also missed such a file on a running server that answered third.

**Fix.** The list with hidden versions waits for every replica that is not silent, and commits a state that only one has. Its page names the servers that did not answer, are catching up, or depart in a
handoff. After a cluster's first handoff it asks all servers of the map, since a former replica offers its copies when it returns. `erase` removes what was listed, then names those servers and exits with 75.

**Not covered.** A former replica that has just returned answers, but offers its copies only when its scan reaches them. A server that was removed from the map is not asked. If it starts again, it offers an upload that only it had
(`ErasureInHandoffTest.ServerThatWasDeclaredLostReturnsNoUploadThatAnErasureMissed`, an expected failure). No command can erase that disk. Refusing its offers would lose the files that
[a wrong declaration](lost_declaration_can_be_wrong.md) leaves on it. A tombstone for the erased range would refuse only the right ones, but the servers know of no range: `erase` lists and removes single versions.

**Cost.** `erase`, also with `--dry-run`, exits with 75 while a server is missing. The entry server must run this release.

**Test.** `ErasureTest.HiddenListNamesAnAbsentServerOrHasItsUncommittedUpload`. `test_erased_truck_leaves_no_byte_even_after_an_old_disk_returns` expected 0 with a killed server. It now expects 75, the same four erased versions, and 0 after the return.
