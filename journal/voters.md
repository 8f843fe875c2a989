# Nine voters

**Problem.** Each busy server compared its revocations with every other four times a second: 348 frames a second for one upload on 40 servers. And an
agent that started needed two current replicas for its epoch.

## Who votes

| Option | Verdict |
|---|---|
| A list in the map, changed by its own protocol (the first `voters.m`) | Needs a version, the previous list, reports of the merge, a rule for diverged maps, and a static map still needs a default |
| A function of the members | Chosen: the lowest ids of each zone in turn, of the members from before the running handoff. An outage changes none, and the map has no new field |

The previous voters are then unknown after a change, so a voter recovers from the present ones, after each start and each change: from as many others as
intersect every majority, and from all that answer within 1 s. `voters.m` corrected the first rule. With a change and one old disk at once, three voters recovered from
each other without the last holder (`EXTRA_SOURCE_IN_CHANGE`); they now need one more source. That was [not enough](bugs/voter_change_forgets_epoch.md) for a handoff, which now passes
each write to a majority of the next voters before it ends.

Requiring *recovered* sources would tolerate any number of old disks, but after a power loss of all servers one dead voter would then stop every agent's start.

## Epochs

A voter keeps one metadata key for each truck. Records in the index were rejected: each fleet-wide listing would page through 120,000 foreign ones.
Nothing is copied at the upgrade or after a rebuild. Every current replica has merged since then, so the reservation also asks the replicas, and
needs one current replica or two stale ones. An agent without state needs two current ones, as before.

Cost: an epoch needs a majority of the voters, so with two of four servers down no agent starts; before, those with two running replicas did.

## Revocations, documents and clocks

- A server asks the voters that answered last, as many as it needs, and all nine only when its confirmation has expired.
- The rule that another replica of the truck agrees would still reach a whole zone. Frames now carry a digest of the revocations, and only an idle link is asked.
- A start asks a majority of the members too. That is the migration, since all members were voters.
- A document counts only on voters with the same set, and a new voter fetches before it answers reads.
- **Found by measuring:** truck reports were the largest remaining path. Each server sent its page of 64 trucks to about 70 servers every 2 s. The replicas now take turns,
  two in 200 ms; on 100 servers a report is on its replicas after up to 7 s.

Messages and frames that the busiest server without a vote **sent** per second, with real processes; one run of 8 s each, on a loaded machine. It receives
about as many. The upload's row includes its data, which the metrics do not count apart.

| Load | 10 servers | 100 servers | 100, before the reports took turns |
|---|---|---|---|
| Idle | 5; 15 | 8; 21 | 8; 22 |
| One upload of 1 Mbit/s | 47; 87 | 52; 106 | 55; 115 |
| 30 idle trucks on each server | 14; 29 | 34; 57 | 84; 136 |

A hundred idle servers took 1.1 cores. `NineVoterTest` bounds the requests and replies of revocations and documents to 70 a second on a busy server.
Not measured: 100 servers that all receive uploads.
