# Dividing receive memory

## Problem

Each connection was offered a window of an eighth of the free budget, and segments were dropped when
the budget ran out. That bounds memory, and the unit tests passed. Under
`benchmarks/server_capacity.py overload`, with 2,000 connections that lose 3% of their packets, the
server received 3.5 Gbit/s and committed 0.07, and the trucks reconnected 4,239 times in 12 s. A larger
limit removed the effect, so the cause was memory and not the processor: the windows promised many
times the budget, nearly every segment was dropped, and a loss-tolerant sender keeps sending.

## Options

- Shrinking the windows under pressure does not work: a Multipath TCP sender only moves the right
  edge forward.
- Starting every connection with a small window would hold up a fast path behind a slow one in the
  first seconds of a single upload. Not built.
- Chosen: half of the budget is divided among the connections that hold data. A connection that has
  received little gets only its share among all connections, plus room to double, so that idle ones
  collect no large credit. With a few connections neither term binds.

## Result

One run each, two cores.

| Connections, limit | Before | After |
|---|---|---|
| 1,000, 128 MiB, busy host | 0.08 Gbit/s, longest commit gap 5.7 s | 0.67 Gbit/s, 1.9 s |
| 1,000, 2 GiB, busy host | 0.88 Gbit/s | |
| 2,000, 256 MiB, idle host | 0.07 Gbit/s, 10.8 s, 4,239 reconnects | 1.23 Gbit/s, 3.1 s, 15 reconnects |

Connections that got a large window while few were active keep it until they use it, so dropping
remains as the last resort.

## The limit left out the batch buffers

The last run above grew by 285 MB against a limit of 268 MB. Receive buffers had half of the limit and
unsynced bytes a quarter, but the store's four lanes keep up to 20 MiB each, and a payload could keep a
buffer of twice its size alive. Nothing remained for the allocator's overhead.

The batch buffers now come off the limit first (a quarter, at most 80 MiB, with fewer lanes below
320 MiB), and a payload is copied unless it fills three quarters of its buffer. On a busy host the growth
went from 247 MB (one run) to 204, 220, 195 and 236 MB. Goodput there varied too much to compare (0.59
before, 0.27 to 0.88 after). Two runs side by side on the idle host grew by 223 and 237 MB, at 0.94 and
0.98 Gbit/s against 1.23 before, so the smaller buffers may cost a fifth of the goodput under overload.
Charging every allocation to one counter would be exact, but puts a shared
write on the packet path; it was not built.

## Two buffers have a minimum

Downloads need two blocks, 8 MiB, and exports one part, 16 MiB by default. The test of the sum used their shares instead. The true sum at a limit of 64 MiB was 120% with an archive. Without one it is just below 95%, since exports use nothing.
With an archive, what a minimum exceeds its share by now comes off the other buffers, which gives 89%. With the default part size, nothing changes from 400 MiB on.
At 64 MiB, the other buffers have 40% of their former size. A smaller part was rejected, since the operator sets it, and S3 needs 5 MiB.

## Incomplete records can fill the budget

With a limit of 64 MiB, 2,000 connections at 50 kbit/s each held part of a TLS record, and the segments
that would have completed one were dropped. Release 0.1.1 received no further byte in 14 s, while the
trucks opened 7,500 more connections.

| Option | Fault |
|---|---|
| Always admit one record for each connection | 32 KiB times 262,144 connections is not a limit. |
| Reserve a whole record before accepting its first byte | No deadlock, but slow connections hold every reservation, and a fast one gets in only by luck. |
| **Reset the connections whose reader has waited longest, down to three quarters** (chosen) | Those trucks reconnect. |

A connection whose reader could consume is never reset, so waiting for the disk costs no connection.
Out-of-order and unread data now stop at half of the budget instead of three quarters, which doubles the
room for incomplete records. Another truck's 5 MiB took 10.3 s before and 0.9 s after (one run each).

## 2,000 striping trucks at 64 MiB

Each truck has three links of 0.1 Mbit/s; two cannot join, and one of those stalls. Every connection held a 16 KiB
chunk for part of a 1 KiB record, the server reset them, and their reconnections each took 48 KiB of OpenSSL state
outside the limit. One run for each step, on a busy host:

| Step | Growth, MB | Resets for memory | Longest commit gap, s |
|---|---|---|---|
| Before | 297 | 16,260 | 14.0, the whole run |
| Chunks shrink under pressure; handshakes take slots | 215 | 0, then 5,403 in one burst | 4.1 |
| Send blocks sized by the bytes held; two handshake threads | 174 | 0, then 4,261 after a pause | |
| One malloc arena in place of the thread limit; resets count only incomplete records | 110 | 0 | 3.8 |

- **Chunks.** Above an eighth of the budget, a chunk covers only the bytes that it holds and is copied as it grows.
  Fixed chunks of 1 KiB were not built: they would cut every large record into 16 pieces for AES-GCM, at any load.
- **Handshakes.** A twelfth of the limit gives 78 slots, or 200 to 500 handshakes a second. Refusing the rest would
  let stalled handshakes lock trucks out for 30 s, so connections wait, a stalled holder yields after 2 s, and the
  newest waiter goes first, since a truck gives up after 5 s. The tables of SYNs and joins have a share too.
- **Resets.** A burst of complete records also exhausts the budget, and the rule then reset thousands of connections
  that held a few hundred bytes each.
- **Arenas.** The first guess was the 16 handshake threads. `malloc_stats` showed 19 arenas of disk threads with 70 MB
  and almost nothing in use. The server now allows one arena for each 64 MiB of the limit.
- **Replies.** A send block doubled while any byte was unacknowledged, so steady receipts grew it to 120 KiB. A stalled
  connection also collected 16 KiB of receipts (20 MB of a heap profile); it now gets 512 bytes.

With two links, 4,000 connections, the process grew by 92 MB against a limit of 67. About 31 MB of it was the state of
connections and open uploads, which the limit did not cover; see [below](#charging-connections-and-open-uploads).

## Which waiting handshake goes first

At 64 MiB, 2,000 trucks on lossy links of 17 kbit/s reconnected faster than their handshakes returned slots. Admitting only
the newest session gave another truck a small chance per attempt, and its 5 MiB took 38 s. Every second slot now goes to
the lowest RTT, and the file takes 1.4 to 3.0 s. The other half keeps a nearby flood from excluding distant trucks. The slow trucks
themselves still queue: about 4,700 waited, and 20 a second finished.

## Payloads no longer share their buffer

The [batcher](ingest-shards.md) copies every payload on the packet thread, so the rule of three quarters was deleted.

## Open: dropped segments without resets

With 64 MiB, another truck's 5 MB took over 15 s beside 2,000 connections of one path at 0.2 Mbit/s, and beside 4,000 at 0.1 (one run
each, on a busy host). The server dropped about 7,000 segments a second for memory and reset no connection. With 5% loss, at 0.05 and
0.3 Mbit/s, the file took 2.1 and 5.6 s. The cause of the delay was not traced.

## Charging connections and open uploads

A heap profile of those 2,000 trucks had 14 MB of connections, 15 of open uploads, 12 of unacknowledged replies, 12 in the
append batcher (4 KiB per writer, whatever its share) and a batch buffer with 10 MB resident, much of it padding.

| Option | Fault |
|---|---|
| Only shrink the state | Nothing bounds the number of connections. |
| Subtract the current state from the buffers' budgets | Ten budgets on several threads would have to shrink while they are full. |
| **A quarter of the limit for each kind of state, enforced by refusal** (chosen) | The same buffers need twice the limit, so the default went from 3 to 6 GiB. |

Growth against the limit of 67.1 MB, with one packet thread on a busy host, in one or two runs each:

| Step | MB |
|---|---|
| Before, at 28 s (104 at 36 s) | 91 |
| A busy shard sends only the latest commit, with the next receipt: send blocks fall from 8.3 to 4.0 MB | 96 |
| The quarters; batches of at most 4 MiB with their padding; the batcher keeps to its share | 79 |
| A fixed `M_MMAP_THRESHOLD` | 74 |
| 8 MiB reserved for queues; batches of 3 MiB; a status only for each actual replica; zero pages for preallocation | 65, 66 |
| 32 datagrams per receive call, not 64; 128 bytes of receipts for a stalled connection of a busy shard | 63 |
| 78 handshake slots again, and eviction | 65, 66 |
| Index tables are written 256 KiB at a time | 64, 64 |

- **The cost.** At this limit the trucks commit 11 to 13 MB/s, against 23 before, since unsynced bytes have half the room.
- **Eviction.** 4,700 waiting handshakes would fill the quarter and lock every truck out. Above 15/16 of it the oldest
  handshakes end. Subflows beyond three share a sixteenth, so that one truck cannot fill it before it counts as crowded.
- **Threads.** Dividing the open uploads among 8 shards left one certificate 256, so the shards share a counter. Eight
  threads grew by 70 MB, so the default is now at most one for each 64 MiB.
- **The default** held 200,000 connections in 1,394 MB resident, of which 1,280 are charged.
- **Not charged:** a replica's 3 kB for an upload that entered at another server. The charges are constants from this
  profile, and only the system test notices if the state outgrows them.

**This was commit 29d18a2, and it is reverted.** At the minimum limit it left the buffers under half of their room. Beside 2,000 slow
connections, another truck then saved only 2.5 of its 5 MB in 15 s in one of five runs on a busy host, and a second run never
reached the test's starting condition. Without the commit six of six passed, on a less busy host. Starving a truck (P9) is
worse than exceeding the smallest limit by 25 MB. The next attempt should share the remaining room by each truck's rate.

## Connections and admitted trucks share the limit

With [admission](admission.md), a truck can wait without an open upload, which every attempt above lacked. Four times a second, each packet thread charges 4 kB for a connection
and 1 kB for a subflow against 57% of its limit. The rest of that share admits one pool per 50 kB, and the receive and reassembly buffers shrink to half as it runs out.
So the buffers keep their size unless connections need the room, and the default stays 3 GiB. Connections are limited to half of the memory.

A full table once locked new trucks out. From three quarters on, a pool without an open upload keeps only its newest connection, and from 15/16 on the oldest waiting handshakes end.

Growth under a limit of 67.1 MB, one run each on a busy host:

| Step | 2,000 striping trucks | 6,000 trucks with two links |
|---|---|---|
| Before | 92 to 109 MB | 218 MB |
| 60% of the limit, 40 kB per pool | 63 MB | 74 MB |
| 57%, 50 kB per pool, and a smaller scrape | 57 MB | 67 MB |

5,000 idle trucks with three links beside 100 fast ones with 1% loss grew it by 75 MB, which is 111%. The unsynced bytes and the store's batch buffer do not shrink with the others; that is the likely cause.

**The flaky test** (108.76 MB against 108.24) was not traced to one change. Its bound allowed 10 kB for an open upload, and a heap profile shows about 20 kB before any buffer of the
transport: 2.7 in the replica's writer, 2.3 in the entry's, 4 in the store's tables, 4 in the append batcher and 7 in the store's batch buffer, which pads each piece. The bound held
only while other budgets were unused. The same profile had 8 MB for one scrape of `/metrics`, whose samples took ten times the size of their text; it now formats 128 trucks at a time.

**Not bounded:** joins are never refused for memory, since that would break P2, so trucks with more than three links each can exceed the share.
