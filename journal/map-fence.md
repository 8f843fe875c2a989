# Fencing an earlier map without trusting etcd

## Problem

A replica that restarts while another is down must commit without having heard from it. It took etcd's word that its map was the
latest. With its disk and etcd both restored to before a handoff, and the third old replica cut off throughout, those two committed
under the old map, and the new replicas answered "not found". The case was found by reasoning; no seed produced it, and
`handoff.m` lacked the rule that lets a stale replica commit. With that rule added, the model fails after 43,217 states.

## Why some availability must go

Old replicas A, B and C. To A and B, "C is down and B has restarted" looks the same as "B and C have served a handoff while A's
messages were late, and then B and etcd were restored". Without clocks, one of three things must wait: that commit, that handoff, or
the later queries that do not reach both B and C.

| Option | Verdict |
|---|---|
| A stale replica never commits | Stops running agents whenever one replica is down and another restarts |
| Detect the restored etcd | Its cluster id derives from its configuration, and a copied data directory changes nothing |
| The stale replica registers in etcd, and queries read that | Puts etcd on the read path, and a second restore erases the entry |
| A lease: A vouches only while it was never out of contact, and a handoff waits for that lease | Safety would rest on clocks, and two restarted replicas could not commit |
| Queries ask B and C until A has refused | After an automatic replacement, one further fault stops queries for as long as A is gone |
| The other members are witnesses | Chosen. Servers outside the partition tell the two cases apart |

## The rules

1. A stale replica commits only once a majority of the members have shown its map, stored, after its start. During a handoff, that also
   takes a majority of the members before it.
2. A new replica is current only once (N + 1) / 2 + 1 of the N earlier members have stored the handoff's map. Every majority then
   includes one of them whose disk is intact.
3. Only merges that began after that count. Without this rule a source is merged, restored and confirmed before the last witness
   adopts the map (222,930 states).

A new replica's acknowledgements count before the fence, as they did, so a missing fence stops queries and `send`, but no running agent.
etcd's confirmation is still required: a server that was declared lost counts as a witness, and the declaration may be wrong.

| Members | Majority | Fence | May be down during a handoff |
|---|---|---|---|
| 3 | 2 | 3 | 0 |
| 4 | 3 | 3 | 1 |
| 5 | 3 | 4 | 1 |
| 40 | 21 | 21 | 19 |

The price is in the first row: a fourth server cannot be added while one of three is down. `add` refuses that, and
`add --replace-lost NAME` declares the missing member lost in the same change.

The first version fenced the membership before every interrupted handoff. A merge after a restored etcd then waited for a server that
had been drained and destroyed long before. By rule 1, fencing the oldest membership of a chain fences all its maps. A merged map has one
chain for each branch, so it records where they begin (`branch_epochs`).

## The model

A first encoding kept the fence and the confirmation per server, and the configurations with five servers did not finish in 7 minutes.
The fence is now one global variable. These configurations still take minutes (1.1 million states and more), so `checks.txt` runs them with
`STALE_MAY_COMMIT=false`, and the new rules on three smaller ones. All five also held once with the new rules, in up to 8.9 million states. Maps that
diverge are not modelled.
