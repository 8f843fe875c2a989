# The cost of replication: blocks, and what was built instead

## Problem

At 0.2.1 three replicas cost 24 CPU-seconds per GB, and the target is 0.42 of that. A study put the ingest, disk and peer threads at 19 of 39 on a contended host, and a
standalone model of a replicated log at 5. The plan was that log: one buffer from decryption to the disks and peers, one sync and one acknowledgement per
block, and an index derived from the blocks ([model](blocks-and-chunks.md)). **It is not built.** The profile below bounds its gain at about a tenth, and
[a later one](back-end-cost.md) agrees.

## Where the time is

`server_capacity.py production --profile` on an idle virtual machine of 32 vCPUs (AMD EPYC without VAES), 6 s at 0.76 Gbit/s and 26.4 CPU-seconds per GB, before
the changes below. One run; a loaded machine with VAES gave 21% for the first three rows together.

| Threads of the three servers | Samples | Of those, in the interrupt that delivers packets | Rest | Share of all 15,270 |
|---|---|---|---|---|
| Ingest | 1,855 | 755 | 1,100 | 7% |
| Disk | 2,446 | 953 | 1,493 | 10% |
| Peer | 2,665 | 894 | 1,771 | 12% |
| Packet threads, and all such interrupts | | | 10,906 | 71% |

A thread's CPU time includes the packets that RPS delivers while it runs. That is a third of these threads' time, and probably part of the study's 19. Without it they
cost 7.7 CPU-seconds per GB; the study's model with three hashes cost 6, on another host. A few of the interrupts are for the peers' own sockets.

| What blocks would remove | Samples | What they keep | Samples |
|---|---|---|---|
| The ingest thread, at most | 1,100 | Kernel TCP between peers | 750 |
| Copies on the disk and peer threads | 380 | AES-GCM between peers | 540 |
| The second sync, at most | 130 | SHA-256 and CRC on each replica | 500 |

That is 11% if the new log cost nothing. With fast trucks (`--mix 100x20 --cores 6`) the ingest thread has 2% of the samples. Two of the copies also
serve as prefetches, and removing them was [measured as a loss](ingest-shards.md). So the target has to come from the packet path first; after that these 11% are worth
about a quarter of what remains, and the log deserves another look.

One ingest thread takes 0.08 cores per Gbit/s of a cluster of three with the production mix, and 0.025 with fast trucks. Extrapolated, it limits them at 12 and 40 Gbit/s,
not at 2. It does limit small files. Scaling from 2 to 8 cores was not measured, since the generator saturates first.

## Changes, each alone

The changes went to the three figures that the back end does decide. Each cell lists its runs; builds alternated on one idle machine.

**Files of 2 kB a second**, `small-files --replicated --connections 500 --file-size 2000 --cores 6`. The ingest thread is the limit, at 0.8 cores in each row.

| Build | Files a second |
|---|---|
| 0.2.1 | 12,570, 14,860, 12,000 |
| All changes | 18,400, 18,170, 20,200 |
| Without mimalloc | 15,170, 15,170 |
| Without digests | 16,190, 17,560 |

That is 1.46 times 0.2.1, and the target is 2. What remains is flat: the store has 31% of the thread, the node 16%, and `mi_malloc`, probably in cache misses, 10%.

- **mimalloc for objects up to 4 KiB** gains 21%. glibc's malloc had a quarter of the thread, mostly in its bins. Earlier attempts replaced `malloc` as a whole: jemalloc hung
  under libfaketime and raised the agent's peak, and mimalloc paid 7% in page faults for buffers. Now only `operator new` of a server with 1 GiB or more uses it,
  from a region that is never returned. The library is loaded with `dlopen`, because linking it replaces `malloc`. It costs memory, mostly each thread's huge pages: an idle server has 146 MB resident
  instead of 101, 50 overloading trucks raise the peak to 339 instead of 256, and 10,000 idle connections take 8.9 kB each instead of 8.0 (one run each; 200,000 were not tried).
  glibc's `tcache_count=4000` and `mxfast=0` showed no gain in one noisy run each.
- **Digests of recent changes** gain 8%, and take 40% off the peer threads. Anti-entropy scanned every table with a newer entry, and decoded and encoded each changed record
  twice for each peer. A periodic pass now gets 64-bit digests from a list in memory, and asks for the records that it lacks. Every doubt falls back to the scan: a cursor older than the list, another
  incarnation, more than 4,096 unknown digests, an erased record, or a reply above the page size. A catch-up that decides whether a replica is current always scans.
- **Empty attempts are omitted** from the encoding of a state. They had 5% of the thread. This was not measured alone.

**Disk bytes per byte**, from `/proc/PID/io`.

| Load | 0.2.1 | Now |
|---|---|---|
| 40 trucks at 0.5 Mbit/s, on a loaded machine | 8.8, 8.3, 8.9 | 3.58, 3.57, 3.90 |
| The production mix | 3.26, 3.25 | 3.20, 3.17 |

The slow load also takes 0.58 of the processes' CPU time. Three changes share this, and were not separated:

- A slow writer waits 500 ms, on a grid of 250 ms. It used to commit 6 kB ten times a second, each time padded and followed by 24 KiB of journal, zeros and sequence file. These servers share
  one monotonic clock, so their ticks coincide; on separate machines up to three times as many journal records are written.
- A batch within a file ends at a multiple of 4 KiB, so that no replica pads it.
- Only awaited bytes use preallocated zeros. Every flushed batch under 256 KiB had counted as urgent, and was written twice.

The first two apply from four writers on. Applied to a lone truck, they moved two simulated congestion tests past their limits, and saved few bytes.

**A file of 100 kB beside 0.8 Gbit/s**, at 70% of three cores: `production --probe-rate 50 --rtt-ms 0 --mix 300x0.5,30x2,40x10`. Small files, last bytes and urgent files now have batches of their
own and a reserved writer. I expected that to cut the tail, and it did not measurably: p99 was 108 and 180 ms without, and 113 and 140 ms with it, at a median of 19 to 25 ms. The target of
50 ms is missed. On this fast disk the wait is elsewhere, and was not traced; each server had one core for all its threads. The lane stays, because it selects the batches that get zeros and
a simulated disk shows the wait that it removes.

**CPU-seconds per GB** of the production mix did not change measurably: 32.5 and 26.9 for 0.2.1, and 26.9 and 27.3 now, with the cores saturated.

## For commits through the archive

`AppendBatcher` decides when bytes leave a shard, `WriteFollower::send_requests()` what each replica gets, and `WriteQuorum::find_commit()` what a truck is told. A chunk commit
changes the last two. `haul_cluster_sent_bytes_total` and `haul_cluster_cross_zone_sent_bytes_total` count its gain; today they are 2.0 per byte.
