# An agent's abandoned file replaced a later `send`

**Found by** the developers' model check; recorded_server/abandoned_file_becomes_latest.py shows it. A paused server held a killed agent's small file. After `haul send` had saved that name, the server delivered the file, which became the latest version.

**Cause.** A small file's Open, bytes and Seal travelled together. `send` takes the step after the name's highest stored attempt, which was below the undelivered ordinal.

**Fix.** The client holds an agent's Seal until the attempt has a commit. Any Seal in flight then belongs to an attempt that two replicas have, which every later reservation sees and outranks. An empty file has no byte to commit, so its
Open makes the replicas store the attempt before they answer. Without its Seal an abandoned file stays incomplete.

The same rule ends the repeated ordinal that `models/order.m` found for an index rebuild, lost agent state and a Seal in flight: `order holds INDEX_REBUILD=true`. That case remains only if every copy of the commit is lost before its export.

**Rejected.** If `send` outranked every granted epoch, each later file of a running agent would have to renew its epoch. Agents of release 0.2.0 would not, and replicas that are not current can miss the `send`; both would hide the agent's later files.
Refusing the late Seal on the replicas that know the reservation fails too, since the one that missed it spreads its completion.

**Not covered.** An agent of an earlier release. `get --partial` was [fixed later](partial_get_returns_abandoned_file.md).

**Cost.** One more round trip and one more sync for each small file of an agent; files overlap, so a backlog loses less. `agent --once` with 2,000 files of 2 kB over an emulated link of 50 Mbit/s took 2.3 s
instead of 1.4 s at an RTT of 2 ms, and 3.7 s instead of 2.6 s at 100 ms (one run each, against release 0.2.0, on a loaded machine). One flag in the Open.

**Test.** `AbandonedFileScheduleTest.DoesNotOvertakeALaterSend`, and the planted bug `seal_before_commit`. Two schedule tests that needed a Seal in flight now wait until the server has received it.
