# Replication shape

## Problem

Three copies cost the entry server two encrypted streams. A chain would halve its share, and a
deferred third copy would take a third of the work off the path of a commit. Both put one particular
second replica on that path.

## Candidates

Commit `1a1a0a8` has all three behind `cluster.shape`; `49b6ab8` removes the last two.

- **Fan-out.** The entry server sends to every replica.
- **Chain.** It sends to the second replica, which relays to the third on receipt. Each replies to
  the entry server.
- **Deferred.** It sends to the second. The third fetches committed bytes by repair.

Chain and deferred fall back to fan-out for an upload that has made no progress for 450 ms.

## Measurements

Three servers and two generators on separate virtual machines (4 vCPUs, AMD EPYC, 2 ms apart). 90
trucks send 20 MB files at 6 Mbit/s each, and others 50 files of 100 kB per second; 560 Mbit/s in
all. The shapes alternate, 12 s each, three times; each cell lists the runs in order. "Slow" caps one
server's disk at 100 operations per second, about 90 ms per sync. These runs precede the
[batching of appends](replication-cost.md).

| Shape | Disks | CPU-s per GB, all servers | 100 kB saved, median, ms | p99, ms | Worst, ms |
|---|---|---|---|---|---|
| Fan-out | healthy | 41.2, 36.8, 37.2 | 39, 35, 36 | 70, 69, 66 | 75, 89, 85 |
| Chain | healthy | 41.3, 37.1, 38.1 | 42, 38, 30 | 90, 120, 49 | 162, 189, 54 |
| Deferred | healthy | 39.8, 35.4, 36.1 | 43, 40, 32 | 544, 481, 376 | 627, 617, 487 |
| Fan-out | one slow | 35.1, 34.7, 35.9 | 25, 27, 28 | 51, 47, 168 | 58, 57, 314 |
| Chain | one slow | 34.9, 37.1, 35.0 | 29, 30, 28 | 93, 49, 58 | 218, 62, 220 |
| Deferred | one slow | 34.1, 34.7, 36.4 | 474, 181, 480 | 955, 912, 948 | 997, 931, 965 |

## Decision: fan-out

The chain saves nothing. Every server is the entry point of some trucks and a relay for others, so
it only moves the second stream to another server. I had expected a slow disk to hurt it; it does
not, because the relay does not wait for the disk. A paused or dead relay would still stall its
uploads until the fallback (not measured), and fan-out needs no fallback at all.

Deferring saves 3% of the CPU time, since the third replica still receives, hashes and writes every
byte and a second one must read them. It makes a slow replica 7 to 19 times worse at the median. I
did not expect the healthy p99 to suffer too; the likely cause is that a commit needs two particular
disks, which also serve the repair reads, and not the faster two of three.

## Which replicas hash: all three

A completion needs two verified copies, and which two are first is not known in advance. Only the
third hash could be dropped. SHA-256 was about 4% of a server's samples in the first fan-out run, and
between 12% and 22% with four connections at 2 Gbit/s (the latter counts all unnamed hashing and
checksum code), so that would gain from 1% to 7%.
It would leave a copy that has never been compared with the hash to serve
as the source of repairs. This variant was bounded from the profile and not built.
