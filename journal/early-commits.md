# Early commits

**Problem.** With a zone and one more of 12 servers down, 13 of 40 agents saved nothing until the servers returned.
[The models](availability-models.md) gave the rules of a handoff that commits before it has merged. This entry has how they were built.

## Starting the handoff

A zone and the server Z stop only Z's partitions, so one drain suffices. `plan_temporary_drain()` drains the down server that is in most stopped
partitions, if that leaves fewer stopped and their two copies in different zones. The map marks it `should_rejoin`, and it is added again once no member is
missing. That is an ordinary interrupting handoff, so no set is dropped (`MERGE_EVERY_SET`).

| Evidence that a server is down | Verdict |
|---|---|
| Its lease in etcd | Five of 12 partitioned servers keep theirs, and a restored etcd has none |
| The supervising server's own links | Two broken links would move data |
| The reports of a majority of the members | Chosen. It also proves the majority |

- **Wrong guess:** reporting each peer after its own 8 s of silence. Idle links notice a failure up to 2.75 s apart, so the first plan saw part of the zone
  and drained three servers. A server now reports all down peers once two have been silent for 8 s, and pings everyone when it loses a peer.
- 8 s exceeds the restart of a process, so a rolling restart beside a dead server starts nothing.
- A reporter must be a current replica. None is while a cluster boots one server after another, and stale survivors could not grant an epoch anyway.
- Two down servers of different zones move all partitions of one, although only some have stopped. The map has no finer unit.

## "The truck states that the attempt is new"

| Option | Verdict |
|---|---|
| A field in `Open`, and a refusal that names the map | Trucks of 0.2.1 would wait, and the agent must store the map's version with each attempt |
| The new replica accepts the epochs that it has granted itself | Wrong: it may grant a proposal that the voters deny because it is in use |
| The entry server tells the new replica of an epoch that a majority of the voters has granted under this map | Chosen. The vote is the fence, and each attempt of that epoch begins after it |

An agent already takes a new epoch when the first `Opened` of an upload shows a higher one. The entry server answers so after 1 s without a quorum, and
fails an upload that is past its first open, which the agent repeats after its backoff of up to 10 s. No truck code changed. `send` and streams wait.

Costs: that `Opened` has the offset 0, and the new attempt resumes from what the surviving replica has, so the simulation now excuses a lower resume
offset only after that `Opened`, or an offset that counted an unmerged replica. A file whose completion the truck never heard of completes twice, with [one event](bugs/early_commit_repeats_event.md). An `agent --once` exits with 75 for a file
that was in flight. Nothing is exported until the merge, because an export needs two current replicas.

## Confirming the map

The models ask a majority for each query. Exports run such queries, so that would put 30 rounds a second on each server. But an early pair includes a
replica of every earlier set, which refuses the old map. So **three current replies prove the map**, and only a read that lacks its third for 50 ms asks the voters.
Concurrent reads share a round. A deletion always asks, after its read. With four voters or fewer no fence exists without two replicas, so nothing commits early or asks.

- During a handoff a reader needs the voters from before it and those after it. Otherwise {Z, B, C} of six confirm a map while {A, D, E} of the remaining five fence the next.
- Five of nine voters confirm if they have recovered, and six of any standing. So nine servers do survive the fault, which the fence of a handoff would not allow.
- A merge of diverged maps commits nothing early.

## Results

`scripts/run_outage_audit.py zone-and-server`, 24 agents that restart every 20 s on average, 600 generated trucks, a loaded machine: every agent saved files
again within 11.6 s ([the table](restarts.md#results)). The zone returned with one empty and one old disk.

**Not covered.** If the surviving replica reboots too, no epoch is granted, and agents that start wait. A handoff that the zone's outage interrupts moves no bytes until it returns.
