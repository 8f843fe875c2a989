# The back end's cost per byte and per file

## Problem

The target is 0.42 of the CPU time of 0.2.1. [One profile](replicated-blocks.md) had put the ingest, peer and disk threads at 7.7 CPU-seconds per GB, and
the gain of a replicated block log at 11%. This entry repeats that measurement, adds export and larger clusters, and removes what they show.

## Method

`server_capacity.py --profile` on 8 vCPUs (AMD EPYC with VAES) of a machine whose other 24 had a load of 50 to 190. A cache miss cost 180 ns there, and 320 ns
without huge pages. Consecutive runs of one build differed by a quarter, so most gains below come from **one cluster whose three servers run different builds**: each
stores the same bytes at the same time. The shards' shares of the trucks differ, so that compares only the other threads. Each figure is one run.

## Where the time was

CPU-seconds per GB that the trucks saved, for three replicas, without the interrupts that deliver packets. The limits are sums of primitives: three hashes in 16
lanes, four passes of AES-GCM, five copies from or to memory, three direct writes, and twice the kernel's TCP with offloads on both sides.

| Cause | Production mix, 0.55 Gbit/s | 20 Mbit/s trucks, 1.06 Gbit/s, exporting 1.6 | Limit without export |
|---|---|---|---|
| Records, index, messages and allocation | 2.9 | 1.4 | 0.3 with a block log |
| Kernel TCP between peers | 1.4 | 1.2 | 0.9 |
| Writes, syncs and reads | 1.0 | 1.2 | 0.2 |
| Wake-ups and other kernel code | 0.9 | 0.7 | |
| SHA-256 | 1.0 | 1.4 | 0.7 |
| Copies | 0.7 | 0.5 | 0.4 |
| AES-GCM | 0.5 | 0.4 | 0.25 |
| Page faults | 0.3 | 0.1 | |
| CRC-32C | 0.15 | 0.15 | 0.06 |
| **Ingest, peer and disk threads** | **8.7** | **7.0** | **2.8** |
| Export's hashes; its HTTP thread, per exported GB | | 0.8; 1.0 | |
| Packet threads | 8.9 | 2.5 | |
| Interrupts of RPS | 16.0 | 9.3 | |

The interrupts are mostly their own entry, at about 20 µs each, which a NIC with moderation would not pay. The profile used to count them as wake-ups.

A block log would remove most of the first row, the second sync and one copy: about 3 of 34, so **9%, which confirms the 11%**. It is still not built. The
cryptography was already that of intel-ipsec-mb, and Debian 12 has nothing faster. What the profiles did show:

- **Export of slow trucks' files cost 10 CPU-seconds per GB**, and half of that was on the disk threads. Such a file has an extent for each 32 kB, and each was opened, read and punched alone.
- **Fast trucks' batches had two or three pieces**, since each entry server's flush was written at once. SHA-256 costs 0.78 per GB in one lane, 0.50 in two and 0.24 to 0.29 in 16.
- **Of the frames of 12 servers** with 200 kB files and export, 36% were writes, 23% the exports' reads of versions, 18% bare acknowledgements and 13% trucks' reports.

## Changes, each alone

| Change | Load | Without, with |
|---|---|---|
| From 32 writers on, a flush within a file waits for a grid of 32 ms | 20 Mbit/s trucks | Disk thread 0.249, 0.125 cores; ingest 0.084, 0.070 |
| The same | Production mix | Disk thread 0.122, 0.112 |
| Up to 32 extents are read with one `io_submit`; a segment is opened once for its holes | Production mix with export | Disk thread 0.118, 0.087 |
| Beside interleaved batches, a disk with an eighth free reclaims every 4 s instead of 20 ms | The same | Disk thread 0.087, 0.074 |
| A list of each thread's freed objects, and a prefetch of mimalloc's next block | 2 kB files | Ingest thread 0.660, 0.622; again 0.545, 0.511 |
| Above 500 frames a second, reads of versions and reports wait up to 48 ms for another frame | 12 servers, 235 files/s, export; consecutive runs | 31,200, 25,100 frames; ingest 1.20, 1.07; peer 0.79, 0.73 |
| A loop that was slower may take 32 undelayed turns | 100 kB files at 70% load; consecutive runs | Median 26, 21 ms; again 27, 20 with the grid |
| A part and its object are hashed in two lanes | The kernels alone | 1.56, 1.0 CPU-s per GB |

The costs: a bulk commit takes 16 ms longer on average, and a removal frees its bytes up to 4 s later. Undelayed turns raise the context switches by a quarter,
and with them the cost of waking a peer's thread, by 0.2 CPU-seconds per GB in one pair of profiles. Reclaims merge less where neighbouring uploads end minutes apart.

**The allocator.** `mi_malloc` had 13% of the ingest thread, which looked like a slow path. It is one load: the link in a free block that has left the cache. With both changes
allocation has 3.5%, but half of the misses reappear where the object is first written. The prefetch alone gave 0.499 against 0.545, so the lists have no gain that
this method resolves for small files. They also spare the atomic frees of other threads' objects.

**Late manifests.** On 40 servers with a slow archive, servers sent 4.4 bytes per byte, because replicas downloaded each object before they evicted it. A write is
[evidence for 5 s](bugs/early_eviction_trusts_etag.md), counted through the manifest. A full manifest exceeds 64 KiB, so it waited in the upload window behind every
queued object. Metadata now passes the window, and has connections beyond those of the objects. The other replicas' evictions also shared their slots with exports, and now
have their own while the evidence lasts. Both causes come from reading the code; the run was not repeated. A replica that is late anyway still downloads: sharing one replica's read needs
a time in the replicated state, and is not built.
Sharing TLS sessions among the archive's connections was not measured either. Handshakes take most of the HTTP thread while it opens its 512 connections.

## Result

0.2.1 and `6c0be4e0`, which also has the predicted ACKs and the IP bypass, alternated on an idle machine of 32 vCPUs. Each build was its own generator.

| `server_capacity.py` | 0.2.1 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| `production`: CPU-s per GB | 26.5, 35.3, 25.0 | 20.1, 20.1, 26.2 | 0.76 | 0.42 |
| Its ingest, peer and disk threads, with their interrupts | 12.7, 15.7, 11.7 | 11.1, 11.1, 12.8 | 0.88 | |
| `production --mix 100x20 --cores 6` | 14.3, 16.1, 15.4 | 13.8, 13.9, 13.5 | 0.90 | 0.42 |
| Files of 2 kB a second, `--cores 6` | 10,730, 10,880, 14,890 | 16,300, 16,520, 22,410 | 1.52 | 2 |
| p99 of 100 kB in ms, `--probe-rate 100 --rtt-ms 0 --mix 300x0.5,30x2,40x10` | 131, 123, 141 | 97, 79, 62 | 0.60 | 50 ms |
| Its median | 22, 21, 35 | 16, 17, 14 | 0.73 | |
| Disk bytes per byte, `production` | 3.27, 3.39, 3.27 | 3.13, 3.13, 3.05 | | 3.2 |

**Every target but the last is missed, and the back end did not halve.** The third `production` run of the new build spent 0.14 cores on handshakes, which was not traced. With fast trucks the
disk threads fell from 1.01 to 0.81 cores, less than the half above, and the peer threads stayed at 1.5 of 4.0 busy cores. They are the next item there; how much of that is interrupts
was not profiled.

Single runs on the loaded machine, with the changes of this entry but not those of the packet path:

| CPU-s per GB | Other | Now |
|---|---|---|
| `--mix 100x20 --scale 0.4 --export`, three cores | 0.2.1: 26.8 | 24.2 |
| `--servers 12 --cores 4 --scale 0.45`, nearly saturated | 0.2.1: 77.2 | 74.1; the disk threads took 0.42 cores instead of 0.67 |
| `--plain --paced --rtt-ms 0 --scale 0.3` | MinIO: 23.2 | 31.9 |

Scaling is still not shown. One server took 4.0 Gbit/s on two cores and 4.8 on eight, where a generator thread was saturated and the ingest thread took 0.09 cores.

## Tried or considered

| Idea | Result |
|---|---|
| Export from memory | Not built. A video arrives over minutes, so its bytes cannot stay, and a small file's one read costs 45 µs of about 2 ms. |
| One buffer from decryption to the disk | Not built. All copies cost 0.7, and [two of them are prefetches](ingest-shards.md). |
| One hash for a multipart export, with CRC-32C for the parts | Not built. It saves 0.2 more than two lanes, and needs unsigned payloads and another checksum from every store. |
| Turns 4 ms apart | 12 servers: disk and peer threads 1.46 to 1.36 cores, and a median of 193 ms instead of 158. |
| No interval between turns | 16,000 instead of 13,900 files of 2 kB a second from 500 trucks, at equal CPU use: that load waits for each file. The interval stays for the shards and for many peers. |
| 16 ticks for each batch delay; short time slices or a lower priority for disk threads | p99 of 143, 203 and 112 ms against 157, which is within the noise. |
| Writing `index-sequence` less often | Rejected: it is the evidence of a damaged journal's end. |
| Control connections on the ingest thread | Not built. It would save two of a frame's four wake-ups, but load the thread that limits small files by another 15%. |

## What stands in the way

**Small files.** The ingest thread takes 50 µs for each file on each replica, and no function has over 4%. That equals about 200 cache misses, in the record's copies, its three index entries and
a dozen tables. Three servers on six cores use 4.3 at 14,000 files a second, so more threads alone would reach at most 19,500. A node and a store for each group of partitions
remains the way beyond one thread. A server of the target fleet stores 260 files a second at its peak.

**The slowest 100 kB files.** Timestamps in the servers, with one core each at 70% and a shared disk, in ms:

| Step | Median | p90 | p99 |
|---|---|---|---|
| From the open to the last byte, on the shard | 0.1 | 0.4 | 8 |
| To the ingest thread | 1.1 | 7.3 | 26 |
| Two replicas write and sync twice | 8.1 | 29 | 58 |
| Back to the shard | 2.3 | 5.3 | 19 |

The first and last handoffs do no work, so their tails are waits for the core. Each tick of the batcher brings a server an estimated 12 ms of bulk work, and the common disk
16 MB, ahead of the small file's syncs.
