# Restored agent state replaces a Seal that only unreachable replicas have

**Found by** reading, during [the fix for cataloged Seals](reused_id_replaces_cataloged_seal.md).

**How it shows.** Two replicas complete a file, the third misses its Seal, and the two go down. The agent's state is then restored from before the completion, and the file with it, which now has
other bytes after the recorded prefix. The third replica and an unmerged new one complete it under the same id. The later Seal wins the merge, so the earlier content is no longer listed.
A pair of which one has an old disk and the other missed the Seal does the same, as in 0.2.1. So do two current replicas with an old map, after an early commit.

**Cause.** `select_seal()` assumes that two replicas without a Seal rule out an earlier completion. That is a query, and writes did not need a query's evidence.

**Fix.** An Open of a stored id (`ingest::IdOrigin`) needs two current replicas, or all three if none is early, and a confirmed map. If two replicas could commit for 3 s without that proof, the entry server
reports a mismatch, and the agent starts a new version under a new id, which needs no proof. An agent says which ids its process has drawn (`has_own_id`), so its files in flight keep theirs.
Four further paths admitted an id:

| Path | Now |
|---|---|
| The replies have two Seals, and Opened shows the higher, uncommitted one | A new id |
| The Opened that asks for a new epoch, which a superseded record accepts | A stored id gets the mismatch instead |
| The agent accepts an Opened with a Seal before it knows its own, and opens again beside replicas that lack it | The client keeps that Seal for the whole upload |
| An agent of 0.2.1 does the same, and forgets the Seal. It accepts early only if Opened also has a hash state: for an empty version, or if two replicas lack the sealed bytes | It gets a new id instead (`AGENT_COMPARES_FIRST`), unless the id is derived from that Seal, or both the version and the file are empty. For the latter, each of its Opens without a commit needs the proof |

| Rejected | Why |
|---|---|
| A stored id waits for the proof | A restarted agent's logs would stop for the whole outage, and so would the later files of their names |
| A reply with the agent's own Seal is a proof | It may be an uncommitted one, which a second restore brings back (`SEAL_IS_NO_PROOF`). It would have spared a saved file its second version |
| A new id without the 3 s | In an ordinary handoff or restart, a stale replica often answers before the current ones |
| Only two current replicas are a proof | After a reboot of all servers, files would restart because a merge takes longer than 3 s |
| Every Open of an agent of 0.2.1 needs the proof | During a long outage, each reconnection would send its logs and large files again from the start |
| A new id for an empty file too | The first fix. After 25 kills of a real agent of 0.2.1, 118 and 137 of 375 empty files had two versions, and none had without it |
| The voters' highest epoch shows restored state | Not a backup from within the last run |

**Costs.** While a truck lacks two current replicas and one is down, each start of its agent sends the unfinished files and followed logs again as new versions, and their earlier prefixes stay as partial ones.
A file whose completion the agent has missed then has two versions. An agent of 0.2.1 does the same after it takes a new epoch. It also saves a second version of a
file whose Seal is stored without two readable copies. If its state is unwritable, it derives the same id again and waits for the proof.

`haul stress cluster --seed 710967` at 45c69a5e fails on that second version: "an unchanged file has two completions". The agent was killed 25 ms after the completion, while the servers restarted, and got no proof for its id.
The checker has no allowance for this cost, so such seeds keep failing.

**Open: two agents that run at once with copies of one state.** Agent A has opened an id, and a copy of its state starts as agent B, with other bytes in the file. B gets the proof, and completes the id on
replicas 1 and 2, while 3 is cut off. Then 1 and 2 are down, or 1 is down and 2 has an old disk. A completes the id on 3 and the new or restored replica, and its Seal can replace B's.

Those two replicas have the same states, and receive the same messages, as in a run without B, and so does A. Whatever they do in one run they do in the other. So either that
Seal can be replaced, or no file in flight keeps its id while its truck lacks two current replicas: each would start again, as a new version, at every change of its pair of replicas.
The alternative at B's end is that no restarted agent resumes a file. Both would charge every truck for state that was copied from a running agent, so neither is built.
It is a trade-off and not an impossibility, under the faults of the limit on the order of two agents. `StoredIdTest.TwoAgentsWithCopiesOfOneStateKeepTheFirstSeal` is its expected failure.

**Tests.** `models/stored_id.m`, `StoredIdTest`, `ServerTest.TheIdOfAnOldAgentIsStoredUntilItHasACommit`, `SourceTest.AStoredSealStillCountsAfterAnOpenedWithoutIt` and `AgentTest.AnIdIsStoredOnlyAfterARestart`. The model's first draft let the new replica
merge before the fence, which the code does not.
A commit through the archive opens under the same rule, but no test refuses an id there.

**Measured.** One run of `run_outage_audit.py zone-and-server --load-trucks 100` on a loaded machine: the longest gap was 11.6 s, as before, and its 24 restarting agents took 11 new ids in 1,565 files.
