# Ingest shards, and the cost of a commit

## Problem

One thread reassembled every truck's 1 KiB ranges, copied them into batches, and ran the node and the store. At 0.9 Gbit/s it took
0.18 cores per server, which caps three servers near 5 Gbit/s. The target is 9, at a third of 0.1.1's CPU time per byte.

## What to shard

| Option | Verdict |
|---|---|
| A node and a store per shard | Not built. Each needs its own journal, incarnation and peer links, so syncs and frames multiply, and the directory would depend on the shard count. |
| Reassembly threads, selected by a hash of the truck | Not built. All but one in N ranges would change threads twice. |
| **Reassemble and batch on the packet threads** (chosen) | A truck stays on the thread of its first session, and only its other connections are forwarded. |

The ingest thread now touches no payload byte: packet threads copy, peer threads encrypt, and disk threads hash. Since the batcher copies
every range, the rule that decided whether a payload may keep its receive buffer alive is gone.

## Each change alone

`server_capacity.py production --plain --moderation-us 50 --cores 3` at 0.9 Gbit/s, and `small-files --replicated` with 500 trucks and
2 kB, on virtual machines of 8 vCPUs. Each pair is before and after, from consecutive runs on one machine. The machines share physical
cores with other tenants: AES-GCM in the cache took 0.05 CPU-s per GB on one and 0.10 on another, and one build varies by 10%.

| Change | CPU-s per GB | Cores of the three ingest threads | Files a second |
|---|---|---|---|
| Shards | 24.3 to 24.7; 22.2 to 23.7 | 0.56 to 0.48; 0.53 to 0.48 | 5,540 to 5,890 |
| Full buffers wait for their tick, up to 1 MiB | 24.7 to 22.3; 23.0 to 20.4 | 0.49 to 0.41; 0.48 to 0.38 | |
| A hashed table in memory, and fewer copies of a record | 23.8 to 21.9 | 0.42 to 0.36 | 6,400 to 6,840 |
| Peers decrypt in the cache, and read a burst without pauses | 18.5 to 17.8; 18.0 to 20.3; 22.6 to 21.3 | | |
| Prefetch an upload's state | 17.8 to 18.4; 20.3 to 19.1; 21.3 to 20.7 | 0.30 to 0.31; 0.31 to 0.29; 0.37 to 0.36 | |
| One index entry for a small file's bytes and Seal | | | 7,090 to 8,700; 7,410 to 10,810; 8,170 to 12,030 |

The step from 22 to 18.5 between the third and fourth rows is the [packet threads' work](packet-thread-cost.md). Waking the worker that ran
last, and one static buffer of zeros, were not measured alone.

I expected the shards to halve the ingest thread. They took a tenth, and saved nothing in all. Its time was not in the ranges but in the commits, at
about 45 µs on each replica, because an upload's state has left every cache after half a second. What the shards did allow was the second row: a
96 KiB batch that left between two ticks woke about ten threads on three servers.

The first version of the last row reported a commit with the journal record that was already being written, since no change was pending
yet. The power-loss tests failed at once.

## Tried and dropped

| Change | Result |
|---|---|
| Encrypt from the batch's buffers, without the copy into the frame (`f8237f6`) | Worse: AES-GCM took 2.15% of the samples, against 1.78% with the copy. |
| Hash and checksum in groups of 384 KiB (`4bf0fc4`) | 4.0% against 4.2% for the hash. With the row above, 22.3 to 23.8 and 20.4 to 20.2. `e3f2f8d` removes both. |
| mimalloc, preloaded | 26.3 against 24.7, with 7% in page faults. |
| tcmalloc, preloaded | 21.5 against 20.7, and 24.3 against 26.1; 5% more small files. |
| Pooled buffers | Not built. With a heap that is never trimmed, page faults are under 1% of the samples, and a pooled buffer is as cold as a fresh one. |
| Batches of 1 s instead of 500 ms | 18.6 to 16.0 and 20.7 to 18.9. A dead entry server would lose twice as much, which adds up to 0.5 s to a failover, and trucks leave a server that takes 1.25 s. |

The profile had shown 35% of a small file's time in malloc, which is why allocators were tried three times. Its classifier counted every
template with `allocator` in its name; the true share was about half of that.

One core moves 16 KiB blocks at these CPU-seconds per GB, which explains the first row. The cipher overlaps few cache misses.

| | In the cache | From memory | To memory |
|---|---|---|---|
| Copy | | 0.08 | 0.07 |
| AES-GCM | 0.05 | 0.21 | 0.16 |
| AES-GCM after a prefetch | | 0.15 | 0.13 |

## Latency

`slow_replica.py --fault-count 3` on three machines, each running the builds in another order. Time to saved of 100 kB in ms, as median and p99.

| Build | No RTT | The same, one slow disk | 55 ms | The same, one slow disk |
|---|---|---|---|---|
| 0.1.1 | 5.3, 11.5; 4.7, 10.6; 6.9, 14.4 | p99 11.7; 9.2; 15.4 | 73.8, 82.2; 73.4, 82.4; 75.3, 85.9 | p99 83.4; 82.5; 88.2 |
| Before these changes | 6.0, 10.9; 4.7, 6.8; 6.6, 12.7 | 10.3; 6.4; 10.6 | 81.4, 94.9; 79.2, 91.1; 84.1, 99.0 | 89.4; 87.3; 95.2 |
| After | 5.5, 8.7; 5.5, 8.6; 6.1, 10.6 | 8.0; 8.2; 13.6 | 81.5, 93.6; 81.3, 93.8; 82.4, 99.7 | 91.3; 91.1; 98.4 |

The 7 ms over 0.1.1 at 55 ms precede these changes and do not appear without an RTT. Their cause was not traced.

## Result

[Performance](../docs/performance.md#servers) has the medians. CPU time per byte is 0.77 times 0.1.1's, not a third. Over three servers, the
ingest threads went from 0.85 to 0.36 cores, the peer threads from 0.8 to 0.41 and the packet threads from 0.75 to 0.6. The disk threads rose
from 0.37 to 0.49, which is unexplained. Fixed costs per tick matter: one run at 1.5 Gbit/s took 12.4 CPU-s per GB.

| Samples of a run at 18.6 CPU-s per GB | Share |
|---|---|
| The kernel's packet path: IP input, receive, transmit | 21% |
| Wake-ups | 13% |
| SHA-256, AES-GCM, copies, CRC | 17% |
| Other kernel code | 9% |
| Our TCP and Multipath TCP | 8% |
| Kernel TCP between peers | 7% |
| Node and store | 7% |
| Disk, and malloc | 5% each |
| TLS records, the upload protocol and the rest | 8% |

On these machines the work per byte is about 6 CPU-s per GB and the kernel's packet path about 5.5. Together they exceed the target of 7.9,
so that target needs cheaper packet I/O as well as fewer wake-ups.

Scaling was not shown. Three servers and the generator, which takes 1.6 cores per Gbit/s, shared 32 vCPUs of a busy host and one disk.

| Cores per server | Offered Gbit/s | Committed | Offered | Committed |
|---|---|---|---|---|
| 1 | 1.17 | 1.11, 1.15, 1.15 | 2.16 | 1.19, 1.52, 1.33 |
| 2 | 2.34 | 0.84, 2.31, 1.22 | 3.96 | failed, 1.90, 1.90 |
| 4 | 4.32 | 1.12, 1.56, 1.00 | 6.3 | 2.99, 0.36, 1.72 |
| 6 | 4.32 | 1.34, 1.47, 0.89 | 6.3 | 1.69, 1.68, 2.30 |

In the slow runs trucks reconnected, and their handshakes took 1 to 4 cores. Whether the disk, the generator or the host started that was not
diagnosed. An earlier build on a quieter host committed 3.43 of 3.6 Gbit/s with 4 cores, once.

## One machine per server

Build `43ccd25` on eleven virtual machines of 8 vCPUs (AMD EPYC): three servers under `taskset` with default settings and a file map,
and eight generators, on the `udp` network. The machines are joined by a user-space tunnel, whose one thread is not pinned and so also
runs on the server's cores. Each 0.9 Gbit/s of link rate is 1,000 trucks at 0.5 Mbit/s, 100 at 2 and 20 at 10. Each generator runs, per class:

    haul load --network udp --server A,B,C --ca-dir CA --truck-prefix PREFIX --source-prefix 127.X.0.0/16 \
        --trucks N --connections N --busy-connections N --truck-mbit RATE --file-size BYTES_OF_16_S --file-rate 0 \
        --rtt-ms 55 --stripped-fraction 0.33 --compressible-fraction 0.25 --threads 4_OR_1 \
        --start-at TIME --duration 15 --drain 0 --verify 0 --json

The rate is that of `committed_bytes` from second 6 to 14, and compression lets it exceed the link rate. Each cell is one run, no file was
read back, and all trucks start at once, so the runs include that burst and do not show whether a collapse ends.
In parentheses are new connections per truck; about one is the plain connection of a link that strips options.

| Cores | 0.9 offered | 1.35 | 1.8 | 2.7 | 3.6 |
|---|---|---|---|---|---|
| 1 | 0.65 (1.6) | **0.68** (2.2) | 0.59 (2.8) | 0.45 (8.9) | |
| 2 | | **1.09** (1.2) | 0.94 (1.5) | 0.83 (3.0) | 0.20 (10.1) |
| 4 | | 1.30 (4.7) | **1.49** (5.1) | 1.12 (1.4) | 1.29 (3.4) |
| 6 | 1.00 (2.9) | 0.52 (7.5) | 1.19 (1.3) | **1.33** (1.9) | 0.98 (12.5) |

Twice the peak's offered load leaves 66%, 76% and 87% of the peak with 1, 2 and 4 cores; 6 cores were not run at 5.4. The server
processes took 3.4 to 4.3 vCPUs per Gbit/s at the peaks with 1 to 4 cores, so the sizing rule went from 3 to 4.

| Suspect | Evidence |
|---|---|
| Server CPU: the limit with 1 core | The process gets 0.8 cores beside the tunnel: `haul-shard` 0.34, `haul-disk` 0.16, ingest 0.14, `haul-peer` 0.10. |
| `haul-shard-0`: the likely limit with 2 cores | The only packet thread runs 0.53 to 0.73 of the time and competes with the others for a core; its wait was not measured. No backlog forms behind it, and at 3.6 its socket overflows. Its profile is flat: of its 65% of the samples, task switches have 6.3, `memmove` 2.7, interrupts 2.6, `malloc` 2.5, and no function of ours over 1.5. |
| The tunnel: the limit with 4 and 6 cores | Its thread is at 0.8 to 1.0 with 60,000 to 98,000 packets a second. A UDP echo takes 2 ms at low load, and then 10 to 45 ms between servers and up to 530 ms from a generator (medians). Peer sockets hold 3 to 4 MB and deliver 0.2 Gbit/s at an RTT of 75 ms. `unsynced_bytes` reaches its limit while no server thread exceeds 0.75. 360 trucks at 10 Mbit/s get the same 1.43 Gbit/s with half the server CPU. |
| The disk: no | At most 35% utilization. On tmpfs, 6 cores committed 0.88 of 1.8. |
| The generators: no | At most 3.6 of 8 cores, and 0.7 for one thread. |

### Why trucks reconnect

**Evacuation has no limit on the target's load.** With 6 cores and 1.35 offered, two servers' `cluster_entry_delay_seconds` rose to 0.4 and
1.07, while the third stayed under 0.03. They sent 2,200 redirections, and within 6 s the connections went from 1,160, 1,089 and 1,088
to 15, 22 and 4,173. The third server's network saturated, and the rate fell from 1.4 to 0.3 Gbit/s until the run ended. `should_evacuate` asks only
that the target's CPU be under 80%, and `estimate_surplus` moves nothing back unless the server `is_saturated()`. Neither CPU nor entry
delay shows a queue in front of the server. One server was also emptied with 6 cores at 0.9 and with 4 at 1.8, where the trucks then moved back.

**Packet loss at the server looks like a stalled link.** With 2 cores and 3.6 offered, the entry delay stayed at 20 ms and there were only 106
redirections, but two servers dropped over half of their packets (`receive_drops_total`). In 14 s each accepted about 7,000 more connections
for an unchanged number of open uploads, and `pending_handshakes` passed 2,000. Judged from the code, not from a trace: `Progress` reports
back-pressure only if the packet thread keeps up; without it a connection stalls after 600 ms and an RTT, and `open_plain_connection`
replaces it on every link, with a backoff capped at 250 ms while none works. That adds packets for the thread that is already late.
The earlier overload runs had 140 fast trucks and did not show this. The 12.5 with 6 cores followed a full `unsynced_bytes` on two servers
and 5,900 redirections.

### Without the tunnel

`server_capacity.py production --moderation-us 50 --load-threads 8 --warm-up 6 --seconds 8` with `--cores` and `--scale`, on one otherwise idle
machine of 32 vCPUs with one disk. One run each, with the final read-back skipped. Five other runs exceeded a timeout of 38 s and gave no rate.

| Cores per server | Offered Gbit/s | Committed | Busy server cores | Busiest server thread | Disk utilization | Idle generator cores |
|---|---|---|---|---|---|---|
| 1 | 0.9 | 0.91 | 2.5 of 3 | 0.36 | 28% | 18 of 27 |
| 2 | 1.8 | 1.85 | 5.0 of 6 | 0.76 | 49% | 11 of 24 |
| 2, on another machine | 3.6 | 1.69 | 5.6 of 6 | 0.91 | 47% | 12 of 24 |
| 4, with 3.2 cores of steal time | 3.6 | 1.80 | 8.8 of 12 | 0.84 | 95% | 1.7 of 16 |
| 4 | 5.4 | 1.49 | 8.3 of 12 | 0.77 | 89% | 1.7 of 16 |
| 4 | 7.2 | 1.84 | 8.9 of 12 | 0.81 | 81% | 1.3 of 16 |
| 6 | 3.6 | 2.43 | 7.2 of 18 | 0.37 | 68% | 0 of 8 |

Two cores carry twice the load of one at the same utilization. Beyond that one machine cannot show scaling: with this mix the generator
takes 3 to 10 cores per Gbit/s, not 1.6, and the shared disk is nearly saturated. The packet threads' cost per committed byte doubled in the
4-core runs, which received 1.6 to 2.1 times the packets per byte and reached 0.8 cores each; that is not explained.

### Next steps

1. Keep the link backoff exponential, with jitter, while the server still acknowledges segments. Add the production mix with receive drops to
   `haul stress overload` first, and count new connections by cause in `haul load`.
2. Limit evacuation for delay by the target's session count, and balance a large difference in sessions without requiring saturation.
   Count receive drops as saturation. Test it with a rate limit on each server's link.
3. Repeat the scaling runs, three times each, on a network that carries 500,000 packets a second per server.
4. Reduce the cost first: at 3.4 vCPUs per Gbit/s, 18 cores give about 5 Gbit/s, not 9. Each ingest thread took about 0.2 cores per Gbit/s of the
   cluster, which extrapolates to the same limit.
