# CPU cost of replication

Superseded by [server-cost.md](server-cost.md).

## Problem

With 90 trucks at 6 Mbit/s, three servers needed 37 CPU-seconds per GB and one server 10. The profile
was flat, led by context switches (13.5%), and the peer threads had 34%. An earlier run had counted
about one message per 14 kB: every TLS record of a truck became two messages, and woke four threads
on each replica's path.

## Options

| Option | Result |
|---|---|
| Flush each peer connection every 5 ms | Not built. At 40 servers a connection carries 2.4 MB/s, so 5 ms is 12 kB: one record, as before |
| Join each upload's appends for up to 100 ms or 96 KiB (`AppendBatcher`, `9f7f9a3`) | Kept; see below |
| Chain or deferred replication, or fewer hashes | 0% to 7%; see [the shape](replication-shape.md) |
| The record cipher of the trucks' TLS for peers, in place of OpenSSL's | Not built. At 2 Gbit/s OpenSSL took 4.1% of the samples per pass and that cipher 3.2%, so four passes would gain under 4% |

## Batching, by itself

CPU-seconds per GB over three servers, alternating runs.

| Load | Without | With |
|---|---|---|
| 90 trucks at 6 Mbit/s, separate virtual machines | 40.3, 36.7, 37.2 | 33.3, 31.0, 30.4 |
| 4 unlimited connections, one busy machine | 11.2, 10.5, 11.8 | 11.1, 9.6, 11.3 |
| 300 unlimited connections, one busy machine | 19.6, 15.2, 17.5 | 18.1, 13.5, 19.0 |

It gains 17% where uploads are slow and nothing measurable where they are fast, although it copies
each byte once more. In the first row the two builds were a few minutes of other commits apart. The
cost is that the p99 gap between commits rose from 0.26 s to 0.35 s. A file's last byte is never
delayed, so 100 kB files took the same time (median 33 ms and 32 ms).

## What remains

With four connections at 2 Gbit/s the peer threads have 44% of the samples: kernel TCP 17, AES-GCM
17 and copies 8. The copies are the only part that is not inherent in a TLS connection.

## A wrong measurement

The first run with 2,000 connections showed 46 to 96 CPU-seconds per GB at a third of the offered
rate. Its files of 50 MB reserved more than the disk had, and the time went into refused opens. The
benchmark now fails if an upload does.

## Waiting before replication

A slow truck's bytes waited 100 ms at the entry server and then up to 500 ms in each store, so each request carried 6 kB. They now wait
up to 500 ms at the entry server, by its number of writers, and the stores commit them at once. The deadlines are rounded to four ticks per
delay, so one frame per peer carries all writers of a tick. Last bytes, urgent files and 96 KiB never wait.

Production mix at 0.9 Gbit/s, cores of all three servers, one run each on a shared host:

| | CPU-seconds per GB | Ingest threads | Peer threads | Disk threads |
|---|---|---|---|---|
| Before | 23.8 | 0.67 | 0.56 | 0.36 |
| After | 21.5 | 0.53 | 0.45 | 0.42 |

Integer handles and frames with several messages came with the version model, and were not measured alone. With all the other changes of
that cutover, the ingest threads went from 1.13 cores in 0.1.1 to 0.84, and the peer threads from 0.93 to 0.58.

The ingest thread is still one per server. At 0.18 cores for 0.9 Gbit/s it would cap three servers near 5 Gbit/s (extrapolated), so the
9 Gbit/s of the whole fleet needs shards by truck, which are not built.
