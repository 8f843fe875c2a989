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
