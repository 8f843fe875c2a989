# Predicted ACKs, and what remains of the packet path

## Problem

The packet path took 71% of the CPU time of three replicas, and [bulk ranges](bulk-ranges.md) had left it 380 to 450 outgoing packets per MB.
The aim was to halve it. **That is missed: the outgoing packets fell by 56%, and the path's CPU time by 17%.**

## Where the time is

`server_capacity.py production --scale 0.6 --profile` on 8 vCPUs (AMD EPYC with VAES) of a machine whose other 24 had a load above 100, at 0.51 and
0.54 Gbit/s. CPU-seconds per GB, one run each. The limits are those of the roofline for 700 packets in and 100 out per MB, with warm caches.

| Cause | Before | After | Limit |
|---|---|---|---|
| Entry of the interrupts that RPS sends, on busy processors | 6.9 | 6.8 | 0 with a polling NIC |
| Kernel transmit, mostly the interrupt that RPS sends to the generator | 5.8 | 2.9 | 0.25 |
| Kernel receive: the ring, and freeing the sender's buffers | 2.2 | 2.3 | 0.9 |
| Kernel receive: IP input, or the bypass | 1.3 | 0.5 | 0 |
| Wake-ups of the shards | 0.5 | 0.5 | |
| TCP and Multipath TCP, receiving; sending | 1.5; 0.6 | 1.4; 0.5 | 0.05 for the checksums |
| TLS | 0.7 | 0.7 | 0.06 |
| Sessions, ranges, receipts and decompression | 1.3 | 1.4 | |
| Copies | 0.5 | 0.5 | 0.11 |
| Allocation and other | 0.7 | 0.8 | |
| **Packet path** | **22.0** | **18.3** | **1.4** |
| [Ingest, peer and disk threads](back-end-cost.md), with the hash | 12.5 | 12.6 | 2.8 |

## Design

Three links of 170 kbit/s deliver a segment every 68 ms, so no delay that a TCP sender tolerates merges more than two ACKs. A prototype that only
delayed them by 250 ms had moved the median road from 1.062 to 1.082: the sender lost its ACK clock and its RTT samples.

Now the sender decides, and only omits ACKs that it can predict. While `Progress` says that the server is busy, it sets PSH once in 16 segments or
280 ms, and `AckPredictor` compares that ACK's arrival with a model of one queue: a rate and an idle RTT. After 1 s of right predictions, the other segments carry a mark
that lets their ACK wait. Each leaves the flight at its predicted time, and the controller gets a sample as if the ACK had come. Every requested ACK
corrects the flight exactly. A gap still draws a SACK at once. Nothing is deferred above 7 Mbit/s per subflow, beside proven competitors, on a collapsed link, or
with half of the receive window in use.

The server then reads a session and writes its receipt in the turn of a requested ACK, on that ACK's subflow. Commits wait for that receipt, unless the last one is older than
750 ms, so the commit gap of a failover does not grow. The truck acknowledges receipts with its next segment.

| Where the mark could go | Verdict |
|---|---|
| Nowhere: negotiate inside TLS, and acknowledge only PSH | A terminating proxy would get the late ACKs, and it does not keep PSH |
| A TCP option, such as the ACK rate request of the IETF draft | Stripped on just those links that stripe; two bytes are free |
| A reserved flag; a pattern in the window | Firewalls drop the first, and a proxy can send the second by chance |
| **The urgent pointer, without URG** | No stack reads it, a proxy sends 0, and a middlebox that clears it restores the usual ACKs |

If a middlebox drops marked segments, the steady time that is required doubles up to 64 s. No real carrier or firewall was tried.

## Each change alone

Packets that the server sent in `haul simulate --busy-server`, for three links of one rate, an RTT of 55 ms and 40 s. The simulated server commits every 100 ms.

| Links | Before | Without predicted RTTs | With them | Final |
|---|---|---|---|---|
| 0.175 Mbit/s | 1,548 | 1,021 | 731 | 690 |
| The same, one without options | 2,211 | 1,469 | 919 | 830 |
| 0.7 Mbit/s, one without options | 4,956 | 2,246 | 859 | 805 |
| 3.5 Mbit/s, one without options | 6,104 | 3,112 | 2,677 | 2,693 |

- **Predicted samples without an RTT** seemed more honest, and were worse: the share probe measures the gap between consecutive RTT samples, and the longest delivery gaps doubled.
- **Deferring ACKs alone** saved almost nothing in a run of 26 s (987 and 973 packets). Ten commits a second each drew a packet, and the probes of a paused ACK stream drew more.
- **The idle RTT** was first the least RTT of a requested ACK. Behind a standing queue that is too high, so the share probe saw competitors on a lone link.
- **Ending the steady period at each wrong prediction** worked at 40% of the load (421 to 161 packets per MB), and failed at the full load: 366 to 411 before, 306 to 378 after. A saturated server
  delayed 5 to 15% of the requested ACKs. Now only two errors of one sign end it, which took 225 to 174 at 85% of two cores. A field with the server's delay, as in QUIC, was not built.
- **The IP bypass** is now the packaged default. Its drop-in had never worked, since without `CAP_PERFMON` the verifier rejects an uninitialized stack. Only loading needs the
  capabilities, so the server loads one program with a map of addresses and drops them. It saves 0.7 of the table's 3.7, but part of that is in fewer packets. Whole runs showed no gain: 25.2 to 26.3
  with it, and 24.0 to 25.6 without, though beside a lighter second benchmark. Three servers on one link each run their program. A host with connection tracking should gain more.
- **Copying the segment that spans two send blocks** (`9efd9e6a`) saved about 3% of the incoming packets. It was reverted, since its other segment boundaries took two stored seeds beyond 2 s.

## Whole runs

Alternating on an idle virtual machine of 32 vCPUs; CPU-seconds per GB, with the outgoing packets per MB in parentheses.

| Load | Build | Runs |
|---|---|---|
| `production` | 0.2.1 | 28.8, 26.8, 26.6 |
| | `c1b65cc6`, with the back end's changes | 29.1 (372), 21.4 (175), 22.0 (176) |
| 2,000 paced connections at 0.5 Mbit/s, two cores, moderation of 50 µs | The kernel peer | 11.7, 12.1, 11.9 |
| | Before | 10.7 (555), 11.0 (554), 10.8 (551) |
| | `4092be08` | 8.3 (196), 7.8 (195), 7.6 (192) |

That is 0.82 of 0.2.1, where the target is 0.42, and 1.53 times the peer, where it is 2. In the first `production` pair both builds saturated their cores and delivered under 0.8 Gbit/s, and the
new one was still making TLS handshakes. Its ACKs were not deferred then, so it gained nothing. The storm of 200,000 connections was not measured: the one attempt gave no result within its timeout.

## Costs

All with `--busy-server`.

| Measure | Before | After |
|---|---|---|
| 100 roads over the ideal: median, p90; longest delivery gap, median | 1.065, 1.161; 0.48 s | 1.064, 1.148; 0.48 s |
| 600 roads with a sixteenth of the rates | 1.096, 1.457; 0.70 s | 1.104, 1.447; 0.71 s |
| Gap when one of three steady links fails, at 0.175, 0.7 and 3.5 Mbit/s; medians of 12 | 0.52, 0.30, 0.20 s | 0.53, 0.37, 0.20 s |
| The same with a striping truck | 0.68, 0.38, 0.37 s | 0.59, 0.41, 0.33 s |
| Failing seeds of `stress transport`, 1 to 5,000, all P2 | 113, 835, 1013 | 835, 3202, 3422 |
| Median share of 20 seeds: `shared_cell`, `8_flows`, `16_flows`, `late_8_s`, `jitter_20_ms` | 0.97, 0.90, 1.54, 1.36, 1.76 | 0.89, 1.14, 1.84, 1.48, 1.43 |

Seed 3202 defers no ACK, and 3422 pauses for a new connection after a rewrite. The shares moved both ways by about their noise. Deferring only after a measured share above 0.7 left them at 0.84, 1.02, 1.74, 1.63 and 1.43, and was not kept.

## What stands in the way

- **One interrupt for each incoming packet.** RPS over veth sends 0.7 per packet, and each takes about 20 µs in this virtual machine. With the ring they are half of the path, and
  no change in the server removes them: a link's bottleneck spreads any train of segments, GRO is off, and native XDP on veth would only move the work to the generator's processors.
- **Transmission has no cheaper interface.** 60% of it is the interrupt to the generator, which a TX ring or AF_XDP would send as well. Neither was built.
- **The ring's timer** takes 3% of a core for each shard and address family, even when idle: 1,000 interrupts a second of 30 µs each, measured as gaps in a spinning thread. Its period is fixed when the ring
  is created. `TPACKET_V2` has no timer, but passes aggregates through a socket buffer that `CAP_NET_RAW` cannot enlarge. One sleep of a loop costs 42 µs.
- **User space** costs 5 CPU-seconds per GB with a flat profile. AES-GCM runs at a tenth of its speed, presumably since a deferred record has left the cache. Prefetching it was not tried.
- An overloaded shard shrinks the windows, which ends the deferral just when it would help most.
