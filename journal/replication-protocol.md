# Replication without a leader

Partly superseded by [version-model.md](version-model.md).

## Problem

A truck deletes its file after a completion, so a commit must survive the loss of a server and its
disk. A server may also return with an empty or old disk and not know it. Majority protocols assume
that a disk remembers its acknowledgements; here one may not.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Ordering of writes | None. Content is fixed by its hash, so copies are prefixes of each other and states merge by maximum | Raft per partition: 16,384 groups with elections and heartbeats, to order writes that commute |
| Incarnation numbers | Random, ordered by a nonce exchange (`IncarnationTable`) | A counter on disk repeats after a wipe. A counter in etcd stops restarts while etcd is down, and a static map has no etcd. A clock can jump |
| Catch-up | A change cursor per peer, valid only with the incarnation that issued it | Comparing all records costs what is stored. A plain sequence number is wrong after a restored disk issues the same numbers again |
| What must arrive before a replica answers | States only. It reports `required_size` above `held_size`, and a read repairs that one upload at once | Waiting for all bytes keeps a wiped server out of reads for hours |
| Unit of currency | 16,384 partitions | Per truck needs the list of trucks. Per server makes one dead peer block everything |
| Slow replica | Skipped beyond a 32 MiB window; repairs itself | Buffering for it at the entry server is unbounded |

The scale simulation confirms the catch-up cost: after a 10 s outage a server with about 1,000
records examined 202 and fetched 101 files, and after a wipe 1,878 and 939.

## Bugs that the checkers found

**An interrupted handoff never ended** (16 of 200 seeds). When a server that was still gaining
replicas died, its drain replaced the running handoff, and the map kept only a flag. The flag made
the new replica wait for the departing one to be current, which it could never become after a
restart. The first idea, to accept any merge from it, is unsafe: the replica that left in the *first*
handoff may hold the only copy of a commit, and the map had forgotten it. The map now lists the
interrupted handoffs, and placement traces each moved replica back to a server that had the whole
partition (`a1dad9f`). 198 of the 200 seeds then passed; the other two expected an answer that the
design does not give (see below) and a store that could not open.

**A completed upload was deleted** (real processes, one-way partition during an addition; later 3 of
1,500 seeds with concurrent writers). An abandoned open was still settling when another writer
completed the upload. Its requirements were frozen at each replica's first reply, so it settled on a
pair in which one replica had the completion but not yet the bytes, read that as "every copy is
damaged", and wrote a tombstone. The mistake was to infer loss from the absence of a good pair. Now
an unverified completion does not settle, and a generation ends only when all three replicas reply
and none holds or still expects the bytes. `is_unrepairable` is also dropped when the state advances,
even during the read that would have set it (`636a820`). The seeded simulation had missed this
because each of its uploads had one writer at a time.

## Accepted unavailability

One replica is gone and a second restarts: the trucks that both serve wait. The restarted disk may
be old, and the missing one may hold the only other copy. A stamp on the disk cannot help, since a
restored copy has it too. Automatic replacement does not assume that the disk is intact; the operator
says so with `haul cluster remove --lost`.

## The mechanisms of 0.3

| Part | Mechanism |
|---|---|
| Placement | A truck's name hashes to a partition, which rendezvous hashing gives three servers |
| Writes | The entry server batches appends for up to 500 ms and sends them to all three; `haul_cluster_cross_zone_sent_bytes_total` shows the cost. Few opens are in progress at once, and trucks take turns |
| Links | Frames are numbered, and requests are repeated only after a gap, so overload creates no work. Replies and small files have their own connection |
| Entry servers | Frames carry their sender's delay and CPU load. A server that is clearly worse than a truck's other replicas redirects it at a bounded rate, busy trucks first. One with far more busy trucks than the mean sheds them gradually. An evenly loaded cluster moves nobody |
| Catch-up | A starting server has a new incarnation, and answers once it has merged both other replicas' changes. Two acknowledgements count only if each names the other's incarnation, which excludes a replica that was wiped in between. It needs no merge if `/dev/shm` proves its disk unchanged and half of the members have seen no other process since |
| Voters | Nine members, taken from each zone in turn, hold revocations, orders and epochs, and confirm the map for a query that lacks its third replica. They change when one is declared lost or a handoff ends. Such a handoff also writes to a majority of the next voters, and waits until one has the earlier writes |
| Time | A server's clock dates uploads, reports and requests unless it is over 60 s from the median of the voters, which it logs |
| Repair | Missing bytes are fetched from a replica or the archive at `repair_rate`; more slowly on a saturated server, and without a limit while a client waits |
| Handoff | A new replica merges from two replicas of every earlier set, once so many members have stored the new map that no restored disk or etcd can revive the old one. An old replica deletes a copy that two new ones or a checked object confirm, and offers them any other |

Servers that are appended to a static map stay unready: empty disks start a partition only if most members have stored the same map, and none that answers has another. A server holds its lease only while its disk commits and its peers reach it. A change exits with 75 while the running handoff merges its records, or if it gives a leaving server another zone. Beyond 32 changes of one handoff, a member without a lease can still be drained or replaced, up to 64.

**A handoff waits** for bytes that only a leaving server may have. If that server is silent, start it or declare it lost. If its copy of a
complete file is damaged, `haul status` of a receiver names the file: send it again, or remove it. Other damaged bytes are skipped, and
the drained server keeps its copy. `get` of such a version fails, and `cluster remove` exits with 75, until the copy is readable or the
file is sent again or removed; `haul list` shows it with `one copy`. `remove --lost` gives those versions up.

**An unrepairable upload** (`haul_cluster_unrepairable_total`) normally lacks only uncommitted bytes of a lost disk. If committed
bytes are damaged everywhere, `get` names the offset; sending the file again repairs them.
