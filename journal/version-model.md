# The version model and its coordinator

## Problem

Release 0.1 keyed an upload by its content and numbered completions at the servers. A delayed `Open` could make an old
version the latest; the "confirmation" round trip of 0.1.1 narrowed that window and left two documented exceptions. A
generation's tombstone deleted an upload that followed a failed `remove`. After 30 s of read errors a prefix was declared
lost and reported shorter. The store and the cluster each had their own copy of these rules.

## The state

One mergeable state per version. The choices that were not obvious:

| Question | Options | Choice |
|---|---|---|
| The longest synced size across a tombstone | A scalar that the tombstone resets loses attempt 2's committed 100 bytes when a tombstone for attempt 1 arrives from a third replica. The pair (attempt, size) under a lexicographic maximum loses (1, 100) to a lagging replica's (2, 10). A scalar that counts only while its side is uncovered is safe but not associative. | The Pareto front of (attempt, size). It has one element except during a disagreement. A random test checks the three laws. |
| Migrated attempts | An ordinal alone cannot express that generation 2, partial, follows generation 1 with sequence 7. | `Attempt{ordinal, migrated_generation}`. The migration model added two rules: a new tombstone covers the whole generation, and `send` starts at step 2^31, because an old tombstone has forgotten its sequence number. |
| Reservations | Metadata values need their own catch-up and handoff. | Records under a zero upload id, which every existing mechanism copies. |
| Completions | A set without a bound grows with every repeated `send`. Dropping notified ones is not monotonic. | The highest 256, which is still a join. A replica refuses the completion that would push out a pending event. |
| Two Seals after restored agent state | Either can have been committed in general. | The later attempt's: its truck saw no Seal on a quorum before sending its own. |

## A completion in one round

0.1 committed the bytes and then the completion. Now each replica stores the Seal with the last bytes, if they match it.
That has a cost that the first design missed: anti-entropy spreads a completion that only one disk stored. If that disk is
then lost, one fault leaves a complete version without bytes that hides its predecessor. So a query treats the completion
as the last unit of the size, and drops it when that size is proved uncommitted.

The commit model proves that only with all three replicas. That alone makes `get` unavailable while the one server is down,
and blocks its replacement, since the repair waits for it. A current replica therefore remembers, in memory, that it learned a
size only by a merge. Two such replicas are a proof too: a commit needs an acknowledgement from one of them.

When one disk has bytes that no other can take (full, or it cannot read them), they may or may not be committed. `get` of that
version is unavailable. `list` shows the longer size, since failing would let one file hide all others.

## The cluster id

The plan was an id that an upgrade step writes into the map. Static maps without one must keep working, and `cluster init` cannot
invent one, since it also moves a running cluster to etcd. An id derived from the map changes with an address. So the first member
creates it once all members have shown that they have none; a majority is not enough, because the founder can be wiped after
telling a minority. Its first six bytes hash the members' addresses. A new cluster on a used bucket can thus tell its own archive,
after the loss of every disk, from a neighbour's. A test found one race: a surviving spare gave members the old id while the
founder, which waits only for members, created another. Ids are now taken from members only.

## A restored etcd

A joining server skipped its recovery if etcd had shown it a map from before its handoff. With etcd restored and its own disk
wiped, it then answered "not found" for a file that it had acknowledged. Always recovering is safe, but one dead replica would then
stop an addition and its partitions. The proof now comes from peers: two caught-up members that still used the older map after this
start. A blank disk also never commits on etcd's word alone.

One case remains by construction. A replica that restarts while another is down must commit without having heard from it. If its
disk and etcd were both restored to before a handoff, and the third replica is cut off from everything newer, those two commit under
the old map. Nothing distinguishes that from an ordinary restart. The bytes reach the new replicas when the partition ends, and
queries there miss them until then.

The simulation then changed the map on a restored etcd before any server had written the later one back. Two maps of one version
split the cluster for good, and a higher version of the other branch was adopted with the wrong earlier replica sets. Requiring every
member's confirmation for a change would stop replacement when two are dead. A map now lists its ancestors' fingerprints. Refusing the
other branch is already safe, since each handoff needs two replicas of the common set. Any server that sees the divergence writes a
merged map, which is an ordinary chain of interrupted handoffs through the memberships of both. At first it ended with the
stored branch's members. One seed restored a backup of a short branch, whose members included two servers destroyed since, and no
quorum was left. It now ends with the members of the higher version.

## Details of the rules of 0.3

Trucks order their versions, because messages can arrive late. Each attempt has an **ordinal** (epoch, counter, step), shown as
`completion_sequence`, and the highest completed one is the latest. An agent reserves an epoch at each start, and counts within it.
`haul send` reserves the name's next step.

A reservation needs two current replicas, each of which grants only a value above all that it knows. An epoch also needs a majority of the
voters, and for an agent with state then only one current replica or two stale ones. Writes need no current replica, so agents
save files through faults that stop queries. A handoff's new replica commits before it has merged, but only epochs that were granted during that handoff.
An id from an agent's state may already have a Seal, so its Open needs two current replicas or all three, and a confirmed map. After 3 s without them the file starts a new version.

An agent sends a Seal only after its attempt has a commit, so every later reservation outranks a Seal that is still in flight. If the
first Open shows another agent's higher epoch under the name, the agent reserves a new epoch for that file.

An agent seals a name's files in order of appearance. One that stays open or fails delays the later ones by 30 s, and then
completes below them. After a start, a rotated log keeps its name only if the servers know no attempt
that the agent's state lacks; otherwise it is saved under its rotated name.

A **tombstone** covers the attempts up to the highest that `remove` read, and frees the copies that they own. A truck whose attempt is
covered starts another; a stream (`send -`, `UploadWriter`) that has a commit fails instead. A removal by age first **fences** an
incomplete attempt on all three replicas, which then acknowledge nothing further for it, and reads the version again.

A later attempt **adopts** a copy once two replicas, current ones for a stream, store the attempt and show no such tombstone.
A removal exits with 75 unless two current replicas store its tombstone and show no later attempt.

A replica executes each deletion. Servers first agree on it, by Paxos on the version's **intent**. An intent is written before the holds are read, and a hold before its
command reads the intents, so one sees the other. Both go to a manifest before the replicas, and only replicas that have read the archive answer.
A hold, a later attempt or changed retention rules cancel the intent; after a crash the replicas continue it.
If the archive may have locks, the objects are deleted before the tombstone, and a refusal cancels the intent too.
If a DELETE may then still arrive, no later attempt relies on the object, and a hold returns its bytes to the replicas.
`get` exits with 75 between the decision and the tombstone.

A version's state is the merge of its index record and its entry in the truck's catalog. Numbered **roots** name the
segments, and one replicated record has the highest. A replica drops a record only if the segments of its own root include it, and every reply
names that root. A later change returns the record to the index. After 14 `catalog_delay`s, at most 14 days, a purged tombstone keeps only
hashes, which stop old disks and late requests, and keep the name's order.

An id from an agent's state may have a Seal in the segments, so an unfinished record names the latest root that has none. Without that proof or a lookup,
the agent takes a new id if no replica has a record and the root has no completion of its ordinal; otherwise the file waits for the archive.

Release 0.1 did not order unfinished versions, so `get --partial` may ask for `--sha256`. Its versions have no times, and its tombstones keep their objects.
