# The cost of a packet thread, as packaged

## Problem

With only `CAP_NET_RAW`, a server should commit twice the kernel peer's bytes per CPU-second from 400 connections, and
1.3 times from 2,000 slow ones. Striping and the new congestion controller had instead made it slower than 0.1.1: 0.97
against 1.95 Gbit/s per CPU-second, and 0.55 against 0.88.

All figures are from `benchmarks/server_capacity.py --moderation-us 50` on virtual machines with 8 vCPUs, whose speed
varies by 30% and more within minutes. Most are one to three runs beside the same build without the change.
[docs/performance.md](../docs/performance.md#servers) has the result.

## The benchmark's own limits

- The peer spent 45% of its time in page faults on its write buffers. With 1 MiB buffers it is faster, so ratios are not
  comparable with those of 0.1.1.
- The production mix had no striping and no compressible files. With both it cost 36.2 CPU-seconds per GB, without 29.4.
- The senders of the peer and of 0.1.1 pace themselves, while `haul load` now finds its rate on emulated links. On links of
  70 kbit/s its first 10 s had 2.5 times their packets. `--paced` removes that difference; the figures below predate it.

## Changes

| Change | Measure | Without | With |
|---|---|---|---|
| A truck caps the window that it adds for thinned ACKs | Gbit/s per CPU-second, 400 connections | 1.02 | 1.13 |
| A standing backlog limits the receive windows | The same, 2,000 connections, overloaded | 0.12 | 0.48 |
| The flows of 16 packets are prefetched together | Transport's share of the profile | 13.9% | 9.7% |
| A reply takes two full turns, not five | The same | 13.2% | 9.7% |
| The heap is never trimmed, and uses huge pages | CPU-seconds per GB | 20.2-21.0 | 18.8-19.5 |
| Segments up to 100 ms apart are acknowledged in pairs | The same | 19.2-19.7 | 18.8-19.5 |
| A busy shard sends a striped session's receipts every 100 ms | Busy cores | 1.56 | 1.34-1.42 |
| Turns of a busy loop are 5 ms apart | Busy cores | 1.28, 1.35 | 1.21, 1.08 |

Paired ACKs send 20 to 33% fewer packets, but their gain is within the noise. The last row applied to every loop; only
the shards keep it, at 4 ms, which was not measured alone. Nor was reassembling a session's plaintext right after its
decryption.

Forced on simulated roads, the busy ACK policy moves the median time over the ideal from 1.057 to 1.059. The slower
receipts leave the median at 1.056 and move p90 from 1.166 to 1.205.

## Overload

A shard that fell behind stayed behind: 65% of its input was probes, which a truck sends every 20 ms when its ACKs pause.

- Input older than 50 ms for a whole interval shrinks every window by a quarter, and input older than 120 ms sets the
  minimum at once. A target of 20 ms cost throughput at 400 connections. A limit that only stopped the window's right
  edge acted too late, so the window shrinks, and what was offered is still accepted.
- Probes back off while no subflow is answered. That moves the median of 120 roads from 1.057 to 1.058.

This is not solved. When 2,000 trucks start at once at twice a core's capacity, the ring overflows in the first second.
Trucks then replace subflows, open plain connections and lower their MSS, and goodput needs 10 s or more to recover.
Between 9 and 14 s it was 0.04 to 0.75 Gbit/s depending on the machine, and that of 0.1.1 was 0.08 to 0.96.

Paced trucks show a second cause. The overloaded shard sends 0.8 to 0.9 packets per received one, and that of 0.1.1 sent
0.3 to 0.5. Presumably the trucks now yield to the server's delay, so no backlog forms in which ACKs coalesce. 2,000 trucks
at 0.2 Mbit/s commit 0.21 to 0.24 Gbit/s on one core, against 0.34 to 0.40. With paced trucks or the later controller, a
minimum window of 3 KiB, 12 KiB or no limit differed by less than the noise (two runs each, no limit slightly ahead at
0.5 Mbit/s paced), so the limit should be measured again on a steadier machine.

## Rejected

| Option | Result |
|---|---|
| mimalloc | 14.2 CPU-seconds per GB, or 12.6 with huge pages, against glibc's 15.0 and 13.8 on one server; worse on the replicated mix |
| Reading a stream only at PSH | No gain, because PSH also requests ACKs |
| A hash table of sessions | No gain |
| A raw socket without `IP_HDRINCL` | 4.3 µs per sent packet either way |
| Sending through `AF_PACKET` | 3.3 µs, but connection tracking no longer sees the replies |

## What remains

With 400 connections the kernel's receive path and IP input take 45% of the core, and interrupts 7 to 25%. Twice the
peer is therefore out of reach while every packet passes the IP stack on its way to being dropped.

On the `udp` network, a storm of 200,000 connections on 8 vCPUs accepted all 585,000 real joins and none of 6.5 million
forged ones. Its p99 was 100 ms, without interrupt moderation.

Keeping the heap's pages took the agent from 16.2 to 15.4% of a core at 100 Mbit/s on a slow machine, in one run each.

## Joins against 0.1.1

Joins had fallen from 49,000 to 37,000 per CPU-second, although an earlier series gave 53,000 (39,000-69,000).

- **Huge pages.** Clearing them for 1 kB of new state per join was the one large difference between the profiles. Until
  the server is busy with uploads, only the first 32 MiB of a heap now get them. With that, and a prefetch of the join's
  connection that was not measured alone, the process takes 0.19 to 0.20 cores for 9,000 joins a second, against 0.25
  before and 0.17 to 0.22 for 0.1.1. p99 fell from 17 to 6 ms.
- **The machines.** In one profile, page faults took eight times as long from one moment on, presumably for pages that
  the hypervisor had to supply.
- **The benchmark** read the clock two subprocesses after the idle time. Its busy time exceeded the process's own by up to
  0.2 cores then, and by up to 0.08 since. That is not its only error: the run with 59,000 has 0.05 cores *less* than the
  process. An interval of 2.7 s is too short for `/proc/stat`, so compare `process_cores` as well.
- **Rejected:** turns 4 ms apart gave 24,000 and 25,000 against 30,000 and 33,000, before that correction.

Joins now cost what they cost 0.1.1 and the peer, which misses the target of 1.5 times the peer. Sending two packets and
the receive softirq take 40% of the samples.

## One overloaded core against 0.1.1

This regression remains: 0.72 Gbit per CPU-second against 0.89. Both builds receive about as many packets, and no function
stands out in the profile. But 0.2 commits 1,000 bytes per received packet where 0.1.1 commits 1,270. Whether the rest is
probes, ACKs of receipts or shorter segments was not traced; a capture is the next step.

The same build varied by a factor of two within minutes, so these comparisons decide little:

| Variant | Without | With |
|---|---|---|
| A commit travels with the next receipt (kept, for memory) | 0.59, 0.65, 0.50, 1.05 | 0.69, 0.80, 0.71, 0.67 |
| No window limit; the ring then drops packets | 0.69, 0.80, 0.71, 0.67 | 0.69, 0.66, 0.93, 1.10 |
| Pairs of segments up to 200 ms apart share an ACK | The same | 0.58, 0.65, 0.64, 1.41 |
| Unpaced trucks: a minimum window of 12 KiB; no limit | 0.61, 0.64 | 0.75, 0.54; 0.53, 0.59 |
| No huge pages at all until the server is busy | 0.73, 0.57, 0.53 | 0.65, 0.79, 0.61 |
| That, and all [memory changes](receive-memory.md#charging-connections-and-open-uploads) | 0.91, 0.93, 0.74, 1.02, 0.94 | 0.83, 0.65, 0.89, 0.86, 0.68 |
| The same with huge pages for the first 32 MiB (kept) | 0.59, 0.72, 0.70 | 0.53, 0.86, 0.52 |

The sixth row led to the 32 MiB, but the fifth, which finished later, does not support that guess. The new build is behind
in six of the last eight pairs, so the memory changes may have cost throughput here.
