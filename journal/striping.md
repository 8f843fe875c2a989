# Striping one upload over a pool of connections

Release 0.1.1 sent an upload over one connection, so a link that strips options could not help: three equal
ones took 50 s against an ideal of 17. Choosing that connection took five roles, patched seed by seed
(`upload-takeover.md`, `upload-path-selection.md`, `upload-rewriting-path.md`), and a captive portal could stop it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where to reassemble | On the packet thread that got the `Open`; on the ingest thread | The ingest thread. A truck's connections arrive on different packet threads, and its credits need one owner. 1.5 GB over loopback, two runs each: server 4.2 and 4.3 CPU-seconds before, 4.3 and 4.4 after |
| Handles | Per connection; per pool | Per pool, with an idempotent `Open`. Any message can be repeated on any connection, so a copy of a small file needs no second reassembler |
| Further connections | Offer multipath; plain TCP | Plain. The link has already failed to join, and a second multipath connection would need rules for merging |
| A rewriting link | Digests in `RecordFailure` and a 4 MiB send history; one connection per link | The second failure names the link by itself. `middlebox_payload_swap_words`: 16.1 s before, 15.7 after |
| Credit | Fixed; by demand; half of what is free | Half of what is free converges on equal shares without counting uploads |
| Opens beyond the credit | Queue them; refuse them | Refuse, after the new `OpenCredit`, so the queue stays on the truck |
| Connections per truck | Always limited; only on a crowded server | Crowded only, since `haul load` may use one identity |

The code that chooses connections had 1,831 lines and 44 named constants. The pool has about 1,400 and 19; the
scheduler adds about 780 and 9. Together that is more lines than before.

## What the strict P2 check found

| Step | Failing seeds | Cause and change |
|---|---|---|
| First version | 77 of 2,000 | Mostly the ordinal behind speculative bytes; see `first-ordinal.md` |
| With that fixed | 11 of 2,000 | |
| Obsolete bytes count as a stall; a stalled connection is closed only once it holds nothing useful | 86 of 16,000 | Wrong guess: closing it as soon as its replacement answered discarded the only copy that was about to arrive. Over half of the 86 were MTU black holes and empty files |
| A connection that takes over starts at 4 KiB; the transport starts at an MTU of 1,280; two corrections of the check | 23 of 16,000 | The transport's first flight of 47 to 114 kB filled a slow survivor with bytes above the gap |
| Plain connections start the same way; behind a full proxy all unreceipted bytes count | 24 of 24,000 | A proxy took a round trip's worth at its own rate whenever it had room |
| A larger first window on long paths; a wait before replacement on slow links; the new congestion control | 11 of the same 24,000, but 25 of 32,000 others | |
| A spare connection carries nothing while its link is joining | 18 of those 32,000 | The copy of its range waited behind the multipath connection's own gap on the same link |

Two later changes fixed single cases. A pool keeps its handles for 1 s after a rewritten record, since a connection
that was just joining found them closed (seed 748). Long plain paths also start slowly, since their first flight
overflowed a 30 ms queue; that costs `stripped_asymmetric` about 0.4 s (22.7 s, 10 simulated seeds).

With these and the transport's new reinjector, 20 of 16,000 seeds that guided no fix fail (from 700000), all on P2.
That is twice the rate of the table's last row, whose seeds had guided a fix; the cause of the rest is not known.

The steps were measured together with other changes of the transport, not alone. The remaining pauses are a defect.
They need a NAT rebinding or a reset during a handshake, a rate collapse or an RTT jump under a full window, or a
survivor of 700 ms. Not tried: a second connection on a link whose own connection delivers only bytes above the gap.

Tried and removed: plain SYNs from the pool beside an unanswered race after 250 ms. A server that was merely late
then got three handshakes.

## Departures from the prototype

- The allowance behind a proxy is 2 to 8 KiB, not 32. At 70 kbit/s, 32 KiB are 3.7 s.
- On a path of 200 ms or more, only a fresh receipt can show a proxy. With 5% loss, delayed receipts looked like
  one and cost `stripped_asymmetric` about 2 s of its lost time.
- Receipts are sent every 50 ms when striping and every 250 ms otherwise, and more often at a connection's start.

## Results

Real packets, median of three seeds, on a busy machine, before the last four changes above:

| Workload | 0.1.1 | Pool | Target | Longest pause |
|---|---|---|---|---|
| `stripped_equal_links` | 50.2 | 17.18 | 17.4 | 0.17 |
| `stripped_clean` | 25.1 | 16.02 | 16.2 | 0.14 |
| `stripped_asymmetric` | 25.1 | **23.03** | 22.0 | 0.36 |
| `stripped_tunnel` | 30.0 | 22.80 | 23.1 | 0.33 |
| `stripped_depot_exit` | 35.2 | 18.17 | 18.6 | 0.30 |
| `middlebox_strip_first_path`; `_second_path` | 17.1 | 11.68; 11.71 | 11.8 | 0.14 |
| `middlebox_strip_mid_stream` | 15.4 | 11.86 | 12.2 | 0.11 |
| `middlebox_strip_all_then_outage` | 29.2 | 24.56 | 25.0 | 0.30 |

In the simulation, steady links send 0.1 to 0.4% twice, but `stripped_asymmetric` 3.7%. `stripped_shared_cell`
takes 0.84 of a competitor's share (10 seeds).

## Misses

- **Proxies without SACK**, simulated. Before the transport could recover without it, `carrier_proxy` had a median
  of 1.20 (24 workloads) and `stripped_asymmetric` with proxies took 48 s. Now they have 1.14, against 1.055 without
  the proxies, and 24.5 s. `stripped_tunnel` with proxies takes 23.25 s; five other rows meet their targets.
- **Very slow links.** Twenty trucks of 50 kbit/s with 5% loss delivered 19 kB each in 20 s with the first version
  and 58 kB with the wait before replacement; 0.1.1 delivered 121 kB. The transport's first flight is 14 s of such a link.
- **Both again at 2fdc293**, in virtual time. On 100 roads from seed 7000000, `carrier_proxy` has a median of 1.070: 1.047 without
  the terminating proxies, and 1.042 without the option strippers too. From seed 5000000: 1.062, 1.043 and 1.036. The roads that
  have a proxy (63 and 62) take 1.083 and 1.081, against 1.041 and 1.036 without either middlebox. One link of 50 kbit/s with 5%
  loss, medians of 50 seeds from 5000000, with 0.1.1 in parentheses: 100 kB take 29.1 s (22.2) at an RTT of 50 ms and 26.6 s (23.6)
  at 300 ms; 1 MB takes 245 s (236) and 283 s (253). Every run completes. The cause was not traced; `strict-progress.md` shows how
  the truck overfills such links.
- **2,000 striping trucks at 64 MiB** collapsed: each of 4,000 slow connections holds a 16 KiB chunk of the receive
  buffer for an incomplete record, and the server reset 13,686 connections in 12 s. Reassembly held under 50 kB
  whenever it was sampled. With the default memory they commit 0.37 Gbit/s, with a longest gap of 2.4 s.

## A long, lossy link

`stripped_asymmetric` has a link of 700 ms and 5% loss. Its receipts pause for seconds while TCP repairs losses, and three rules
mistook that for something else. Simulated seconds; the ideal is 17.24.

| Rule | Change | Result |
|---|---|---|
| Late receipts looked like a proxy | With end-to-end ACKs, the proxy limit waits for three round trips | 22.75, then 21.7, together with the changes of `strict-progress.md` (8 seeds) |
| The rate of receipts predicted delays of many seconds, so the link got no ranges long before the end | The prediction is at most three round trips, since a range is assigned only behind a short backlog | 21.71, then 19.95; 20.08 with four and 19.96 with 2.5 (16 seeds). Copies rose from 2.0% to 2.3% |
| A stream's buffer of 4 MiB, or the open files of a longer queue, looked like the last bytes | The scheduler is told of upcoming bytes | `haul pipe` on real packets: 24.7 s, then 22.5 and 23.1, before the previous row |

With proxies that offer no SACK, that link still adds almost nothing: one hole is repaired per round trip. Retransmitting
whole flights would use it, but would exceed the limit of 3% sent twice, and was not built.

An obstructed multipath connection was at first closed at once, like a plain one. In `fast_path_loss` that discarded megabytes
that had arrived above a gap: 2 of 32 seeds paused for 2.5 and 3.3 s. With a wait of 2 s the longest pause was 1.7 s.

## The rules of 0.3

A frame is a 32-bit big-endian length and a Protocol Buffers message, defined in `src/upload/protocol`. Unknown
messages and fields are skipped. `Hello` and `SessionClose` have a fixed encoding, so any release can read a refusal.

| Truck | Server | Purpose |
|---|---|---|
| `Hello`, `JoinPool` | `Welcome`, `SessionClose`, `PreferredServers` | Start a connection; name the truck's replicas |
| `ReserveOrdinal`, `AssignOrdinal` | `Reserved` | Order versions |
| `Open`, `Attach`, `Close` | `Opened`, `OpenCredit`, `Admission` | Resume at an offset whose hash state the truck checks |
| `Data`, `EndBulk` | `Receipt`, `Rejected`, `Progress`, `Staged`, `Committed` | Carry one range. `Staged` bytes are on one server and not saved; a truck accepts them in `Open` |
| `SealUpload` | `Checked`, `Completed`, `Failed` | Read back resumed bytes, and verify size and SHA-256. An agent sends it after a commit |
| `Subscribe` | `DocumentPart` | Orders |
| `TruckReport`, `DocumentPart`, `Heartbeat` | `DocumentReceived`, `HighestStamp` | Reports and listings, stamped with a session number from `ReserveOrdinal` and a monotonic time. An agent that is told a higher stamp continues it until it has a higher number |
| `AbandonConnection` | `RecordFailure` | End a lost or altered connection |

Opens run ahead of the data, and a new file's first bytes precede any reply. A small file takes one round
trip, or three on a new connection. `haul send`, and an agent's first file, need one more for the ordinal.

A busy server allows a pool as few as two open uploads. Followed logs and upload streams leave up to half of them, at most 8, to waiting files.
If the rest are too few, each closes in turn once it has committed what it had when it opened, or after 5 s. Those of a higher priority get up to half of the rest as soon as a turn ends, and stay open.

### The pool

One multipath connection races on every link. A link gets a plain TCP connection if it strips options, proxies TCP or
fails to join; its first round trip runs beside the race. A link whose RTT is too long to reconnect within 2 s always
keeps one in reserve. A connection counts only once the server has authenticated, so a captive portal is just a
broken link. All share one congestion group.

A middlebox can forge every ACK, so a connection is *stalled* when no reply inside TLS confirms progress. Its links
then get new connections, with a backoff while another works. A link that alters bytes stays on its own connection.
A connection whose written bytes would delay a more urgent upload by over 5 s is closed once a new one works on its link.

The pool changes servers as a whole: when the server is silent, refuses, redirects or commits late. To spare an
overloaded server, it rarely repeats a queued handshake, and an idle pool tries one link and server at a time.

A link's status has a kind (`subflow`, `plain` or `unusable`, with the cause) and a limit: `network`, `proxy`, `server`,
`source` (the disk), `priority`, `backup`, `faster_link` or `idle`.

### Ranges

TCP cannot take bytes back, so a connection gets a short range only when few bytes wait in it or in a proxy. It takes the first of:

1. a copy of the range that blocks the prefix;
2. a copy of a range whose connections are stalled or far slower;
3. the next unsent range, by priority and age, unless another connection would finish everything sooner;
4. a copy that would arrive before its original.

A range is one TLS record. Below 64 Mbit/s it has at most 8 KiB, so that it still arrives within 2 s if the link collapses.
While receipts are late and no connection is usable, each whose ranges TCP has acknowledged still sends 1 KiB every 500 ms.

A busy server requests *bulk* ranges, which are longer, and reads and receipts them every 250 ms. `EndBulk` precedes anything else and
makes it read at once. Live uploads, those with a priority, copies, and a file's last second and 64 KiB are never bulk.
A commit of bulk ranges waits for the next receipt. If the truck defers ACKs, receipts travel with them, at most 320 ms apart.

The server stores only a prefix, and buffers up to an upload's *credit* beyond it, within `limits.memory`. Bytes at the prefix
need none, so without credit an upload continues on one connection.

A range is compressed with zstd if that saves 5%. Offsets, hashes and stored bytes are the original's. Attempts back off
on video, and take at most half of their thread unless a link is metered.

An upload fails temporarily after 61 s without any commit or higher `Checked` or `Staged`, or 61 s after a later upload has overtaken it with no outage since.
After a reopening, `Checked` may start again lower, for five times the upload's size in all.
A check before `Opened` ends the speculative bytes. Unless it reads 4 MiB within 5 s, later finished files above 4 MiB wait for it.

| Quantity | Limit | Beyond it |
|---|---|---|
| Frame; range; compressed range; unread replies | 8 KiB; 256 KiB; 16 KiB; 2 MiB, and 3% of `limits.memory` for all sessions | the session ends |
| Open uploads | 256 per pool; 262,144 per server | the truck waits |
| Credit | 16 MiB | `Rejected` |
| Idle upload | 70 s | closed until needed |
| Connections | 64 per pool, and per truck on a crowded server | the oldest ends |
| Bytes awaiting storage; small messages between receipts | 16 MiB; 2,048 | the server stops reading |
| TLS handshakes | `limits.handshakes`; 30 s each | reset |
