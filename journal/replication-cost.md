# CPU cost of replication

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
