# Server packet I/O

## Problem

Receiving 1500-byte packets is the largest cost of a server: 1.6 CPU-s per GB through a packet ring on
the host's own address, against a budget of 1.76 for the whole job at twice the kernel's efficiency.
The first profile of `haul serve` showed why. After the ring has its copy, the kernel also clones the
packet, routes it, and looks up the listener whose only job is to discard it.

All figures are committed Gbit/s per CPU-second from `benchmarks/server_capacity.py throughput`, one
core, three alternating runs on an otherwise idle machine (Linux 6.18). Runs of one build differ by up
to 15%.

## Options

| Receive path | 4 connections, moderation | 4 connections, none |
|---|---|---|
| `TPACKET_V3` ring | 2.17, 1.92, 2.56 | 1.90, 2.18, 2.27 |
| Ring and IP bypass | 2.87, 2.49, 2.98 | 2.34, 2.29, 2.56 |
| AF_XDP, copy mode, receive and send | 3.23, 3.03, 3.07 | 2.57, 2.39, 2.28 |

**IP bypass.** The roofline had a hint: the ring is as fast as AF_XDP for frames addressed to a MAC
address that the kernel does not own, because `ip_rcv()` drops them first thing. A server cannot have
a MAC address of its own in most networks, but a tcx program can set the packet type to
`PACKET_OTHERHOST` with the same effect. It gains 13 to 32% at the median. Dropping in that program
instead would need an `ETH_P_ALL` ring, which sees each packet twice behind a bond, bridge or VLAN.
The bypass is only an optimization: the reserved port keeps the kernel silent without it, so it can
fail to attach, or miss a packet, without harm.

**AF_XDP** (added in `a9dd92a`, removed in `868ee2a`) first looked 7% faster than the bypass. The packet
counters showed the real difference: it sent 550 ACKs a second against 6,000, because its polling
happened to take far longer batches. After the ring's turn grew from 4 to 16 blocks (2,200 ACKs a
second), the ring had 3.41 against 2.92 with 4 connections (one run), and 2.33, 1.94, 2.26 against
2.51, 2.23, 2.49 with 400. Without a driver's zero-copy mode, both paths copy each packet once.

The ring stays, because AF_XDP would cost much for at most 10%:

- A socket is bound to one queue, and RSS picks the queue, so
  [steering](packet-steering.md) would need a shared fill ring or a copy between threads.
- It sees no checksum status, so it rejects a local veth peer's unfinished checksums, and it cannot
  take aggregates, loopback or TUN packets. The ring would have to remain beside it.
- It takes the link's only XDP hook and needs locked memory.

Zero-copy mode on a physical NIC should be faster than both. No such NIC was available, so no code for
it is kept.

## The benchmark was measuring interrupts

The first runs gave 1.3 for haul and for the kernel alike, with a quarter of the samples on the
instruction that enables interrupts, and 28% in `native_write_msr` with 400 connections. With RPS over
veth, a packet that finds the backlog empty costs an inter-processor interrupt, and so does every ACK.
Under KVM each is several microseconds. The kernel's sender hides this, because it emits 64 KiB in one
softirq; paced trucks do not. A NIC moderates its interrupts, so the benchmark gained
`--moderation-us`, which polls both veth ends from NAPI threads. With 400 connections it changed 0.86,
0.45, 0.92 into 1.85, 1.73, 2.16. The performance page reports both.

Sending bursts from the trucks would also have helped the figure. It was built and rejected: it costs
fairness, and a modem's bottleneck spreads a burst again before it reaches a server.

## Hundreds of connections

With 400 connections nearly every packet is alone in its connection's turn, and there was one ACK for
2.5 packets. An ACK costs about three times as much as a received packet.

| Change | Runs | Gain at the median |
|---|---|---|
| Before | 1.85, 1.73, 2.16 | |
| No full turn for a data segment, thinner ACKs, multi-buffer SHA-256, longer turns (together) | 2.33, 1.94, 2.26 | 22% |
| ACK delay 40 ms instead of 25 | 2.59, 2.23, 2.48 | 10% |

The 40 ms apply only above 100,000 packets a second on a thread, because a delayed ACK also inflates
the sender's RTT samples.

## What did not help

Three alternating runs each, with 400 connections for throughput and 10,000 for joins.

| Variant | Gbit/s per CPU-second | Joins per CPU-second, thousands | Verdict |
|---|---|---|---|
| Default | 2.58, 2.77, 2.51 | 58, 54, 63 | |
| Prefetch of flow, connection and buffer for 16 packets at a time (`77fd21d`, removed in `69e72e3`) | 2.70, 2.58, 2.52 | 59, 60, 58 | No gain |
| The same with jemalloc | 2.67, 2.82, 2.72 | 58, 60, 63 | Within the noise |
| The same with jemalloc and `thp:always` | 2.73, 2.70, 2.82 | 77, 74, 65 | Not adopted |

The prefetch was a wrong guess: the profile was all cache misses, but they only moved into the
prefetching functions. Huge pages do help joins, by a quarter, and their p99 from 6.4 to 3.9 ms, which
points to page faults and TLB misses under nested paging. But the setting is per process, the truck
agent is the same program, and an idle connection grew from 5.4 to 9.8 kB at 20,000 connections. A slab
on huge pages for subflows and connections is the next thing to try.

## Join latency

The first storm with 200,000 connections had a p99 of 237 ms and 222 unanswered joins. The first guess
was the generator, which summed the status of every truck at the start and the end of the interval.
With that fixed, a run without interrupt moderation gave 8.5 ms and none unanswered, but a run with it
gave 238 ms again. The link's counters, added meanwhile, point elsewhere: the moderated veth has one
small queue, which dropped 4,100 packets a second on a contended host, and a lost SYN waits 250 ms. A
link with several queues would test that. Packet threads also ask for a 0.5 ms time slice so that they
preempt hashing threads; that change was not measured by itself.

With four queues on the link, nothing was dropped, and the p99 was 3.5, 4.4 and 4.5 ms at 2,000, 20,000
and 200,000 connections (one run each). The 238 ms came from the benchmark's link. The same build had the
[longer turns](receive-fast-path.md#slow-connections-and-collapse), which act only on a backlog of 20 ms.
Two other suspects were cleared. Pending joins already expire on each insertion, not in batches. Huge pages for
the whole heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864`) gave a p99 of
4.6 ms at 200,000, with 9% less CPU time and 79 MB more memory in one run; they were not adopted.
The run at 200,000 lasted 16 s. One of 60 s hit a 135 s timeout, where about 120 s were expected, on a
host whose vCPUs waited five times as long in total; the cause is unknown.

## The storm at full length

A run with `--seconds 60` takes 172 s, of which 36 s open the connections, so the earlier timeout of 135 s
could not have been met. Two such runs on the idle host refused no join, attached no forged one, and had a
p99 of 4.2 and 4.3 ms.

## The 12 refused joins on the udp network

Release 0.1.1 reported 12 of 540,000 real joins as refused in the storm. The first guess was that forged
joins evicted them from the table of pending handshakes, but that holds 12 s of them.

A repeat with 100,000 connections gave 539,991 accepted and 8 refused joins at the generator, while the
server had accepted exactly 540,000. So the server refused none. The generator counted any RST on a
pending join's ports as a refusal, and the server resets the replaced subflow when it sees REMOVE_ADDR,
408,852 times in that run. A new join that happens to take the port just freed receives that RST, which
the transport ignores. With 48,128 ports that predicts 8.5, though no packet was captured.

The generator now checks the RST's numbers. Before that change, the new build, whose trucks have their own
ports, gave 0 of 541,258 with 200,000 connections. That host was overloaded, so its join times say nothing.
