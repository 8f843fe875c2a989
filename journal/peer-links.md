# Peer links, health and handoffs that can be interrupted

## Repeating requests only after a loss

In 0.1 each operation repeated its request every 150 to 600 ms and reopened after 5 s. A backlog of small files made replies slow,
which multiplied the requests, and three servers fell from 1,900 files a second to none.

| Option | Verdict |
|---|---|
| Longer timers | Moves the collapse, and slows recovery from a real loss. |
| Connection events from the transport | Correct over TCP, but the transport also drops on a full queue, and the simulation would have to model connections. |
| A reliable link that retransmits | Holds every byte for a dead peer, and repeats requests whose operations have ended. |
| Numbered frames; a gap makes both sides repeat what they still need | Chosen. One ping per peer exposes a lost tail. It also absorbed the table of incarnations and the send windows. |

Handles are small integers per incarnation, so each reply is bound to the requester's incarnation. A replica answers every
request, also after a failure, because nothing else would make the sender ask again.

The entry server used to forget an append once two replicas had written it. Under even load the third is always a little behind, so
it repaired a fifth of all bytes. Appends now stay, within 128 MiB per server, until each replica that answers has been sent them.

## Admission

Credits on the wire ended the collapse, but not the delay: they must cover a truck's round trip, so 20 flooding trucks kept thousands of
opens in the replicas' queues, and another truck's 100 kB file took 0.83 s instead of 0.14 s. The entry server now starts 96 opens at a
time, round robin by truck, with one reserved for each truck. The same run then gave 0.26 s against 0.22 s (a busy machine), and the
backlog's files per CPU-second fell from 2,017 to 1,825, since fewer files share a sync.

## Which server is degraded

The commit delay does not tell: it includes the replicas' disks, which a truck cannot escape by moving. What an entry server adds
is the time until its frames are acknowledged. The lower quartile of its links is used, so one slow peer does not count, and it must
last a second. It fades over several seconds, since a server without trucks looks healthy. The first version compared this figure
on both sides, and redirected trucks when all servers slowed at once, because each knew of its own rise first. It now compares its
lasting delay with the other's peak.

The overload simulation showed goodput 20% low long after a fault of 2 s: the trucks stayed on the other two servers. A server with a
quarter more writers than a truck's preferred one now returns four trucks a second. 34 of 200 seeds still ended below 90% of
their earlier goodput. Three that were examined had no link resets, timeouts or repairs, and saved in bursts of several seconds. In three
others the emptied server still advertised its old delay after 18 s, so that now fades by a twelfth at each check, not a thirty-second.

A server knows that its peers reach it because frames arrive only on connections that they open to its address in the map. The
lease depends on that, which also excludes a second process with the same name.

## Handoffs

0.1 could interrupt a handoff only if it waited for the drained server alone, so that each partition had one gaining replica. A drain
that filled the disks therefore blocked `add`. A partition now lists every replica set since the last finished handoff, and a replica
that is missing from any of them merges from two paired members of each. A cancellation is the same change again. Another change waits
until the running one has merged its records, since two stale replicas would stop the partition. The acknowledgements of a gaining
replica count only once it is current; the weaker rule of 0.1 did not check that its two sources named each other's incarnation.

`models/handoff.m` checks these rules. Writing it exposed one that the code lacked. A replica acknowledges under the new map, is restored
to the old one and recovers there; the gaining replica, which still knows its lost incarnation, then completes that commit. Incarnations
have no order, so a merge cannot copy them. It makes the link challenge any peer whose incarnation the source contradicts.

## One TLS layer

Peer connections had their own OpenSSL socket code beside `tls::Session`. The session needed nine methods of a Multipath TCP stream,
which became `ByteStream`; a kernel socket implements them in 60 lines. Peers thereby get the trucks' record layer and its tests.
