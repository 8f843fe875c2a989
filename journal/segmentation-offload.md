# Segmentation offload under the truck's firewall

## Problem

At an unlimited dock, release 0.2.1 sends 1.1 to 1.3 Gbit/s at 7 CPU-seconds per GB; the targets are 3.7 and 3.3. A prototype with
`PACKET_VNET_HDR` halved the cost, but its packets skipped the truck's firewall, and it covered IPv4 only.

`benchmarks/truck_cost.py` gives all figures: `agent --once` on two cores, veth, tmpfs, twenty files of 30 to 80 MB. The other cores of the
virtual machine were oversubscribed, so equal runs differ by up to 30%, and only alternating runs are compared.

## Where the time goes

CPU-seconds per GB: the shares of one profile each, applied to 6.9 before and 3.1 after the offload. The limit is what any uploader with
SHA-256 and TLS pays here: `openssl speed` hashed 1.24 GB/s, and curl, without a hash, takes 1.5 in total.

| Cause | Before | Offload | Limit |
|---|---|---|---|
| Sending, in the kernel, with the receiver's part that veth charges to the sender | 3.9 | 0.55 | 0.3: one copy and the receiver's |
| SHA-256 | 0.8 | 0.75 | 0.75 |
| Reading the files, and freeing their pages | 0.75 | 0.65 | 0.6 |
| AES-GCM | 0.2 | 0.2 | 0.2 |
| Checksums and two copies in user space | 0.25 | 0.2 | 0.1 |
| Queries of the congestion controller, about eight per segment | 0.3 | 0.25 | 0 |
| Other state per segment, headers, ACKs, ranges | 0.7 | 0.5 | 0.05 with state per burst |
| Total | 6.9 | 3.1 | 2.0 |

## How a burst can pass the firewall

The agent has only `CAP_NET_RAW`.

| Option | Result |
|---|---|
| A large packet on the raw socket | `EMSGSIZE` with its own IP header; otherwise IP fragments |
| Cheaper single packets | The route lookup is 9% of the samples, so at least 6 s per GB remain |
| Offload only on hosts without rules | Reading the rules needs `CAP_NET_ADMIN`, and most trucks have some |
| A TUN device with offload, and forwarding | Needs `CAP_NET_ADMIN`, changes the host, and meets the forward chain instead of the output chain |
| A whole copy of the burst through the IP layer, which then fails at fragmentation | Would give exact byte counts, but causes an ICMP error for each burst. Not built |
| The burst's first segment through the IP layer | Connection tracking calls the ACKs of the later segments invalid, and a rejecting firewall then resets the subflow |
| Its first and last segment | The same, whenever an ACK is faster than the last system call |
| **An empty segment ahead of it, with its end as the sequence number** | Chosen |

Only the chosen option was built. The other verdicts follow from the kernel's behaviour, and were not measured.

`sendto` reports a drop with `EPERM`. `SOF_TIMESTAMPING_TX_SCHED` returns the announcement at once, as the frame that reached the device: after the
output and postrouting chains, NAT, IPsec and the neighbor lookup. One comparison therefore shows whether any rule has changed, queued or
redirected it, and gives the current next hop, which the prototype had to guess from received packets. A tap with `ETH_P_ALL` would see the frame
only behind the device's queue. On the wire the announcement is an ACK that has overtaken its data.

**What the firewall loses.** It counts one small packet per run, so `quota` and `limit` rules undercount, and the run lacks a mark or priority that
a rule sets. Three things bound that. Modems and tunnels, where quotas are usual, never use the offload. Any refusal suspends it for 10 minutes, and
it starts only at 64 Mbit/s. `gso_max_segs 1` turns it off, as for the kernel's TCP. A `limit` above 64 Mbit/s or a quota on Ethernet or Wi-Fi still needs
that setting.

## Mappings

The device repeats the TCP options, so the segments of a frame share one mapping. The prototype mapped 2 ms ahead, and the pacer then cut those
mappings anywhere. Now a mapping holds only what the window and the pacer release in this turn, so the timing of the segments is unchanged, and only an
interface with offload gets long ones. In `BurstMappingPathTest` they take at most 10% longer than single mappings behind splitting, merging and
proxying middleboxes. The mapping's checksum is the sum of those of its segments.

| Longest mapping | CPU-s/GB at 100 Mbit/s | Packets that the truck's queue dropped, of 75,000 |
|---|---|---|
| No offload | 13.2 to 14.5 | 513 to 2,273 in 7 runs |
| 5 ms | 12.4 to 13.6 | 1,244 to 15,099 in 4 runs |
| 2 ms | 9.2 to 12.3 | 66 to 1,932 in 16 runs; 9,276 to 11,147 in 3 |
| **1 ms**, as in Linux | 10.2, 10.6, beside 10.5 for 2 ms | 25 to 654 in 18 runs; 1,707 to 2,720 in 4; 9,029 in 1 |

tbf splits a frame above its burst size, which explains the cost of 5 ms. It drops a smaller one whole. The runs with many drops lose them
at a steady rate from start to end, take no longer, and cost up to a fifth more CPU time. They were not traced; the controller presumably keeps the
queue full after a wrong verdict, and each overflow then costs a frame instead of a segment. Sending a refused frame's segments singly changed
nothing in four runs, none of which had that state, and was removed.

A server that receives the segments singly, without GRO, assembles each mapping. That cost it 3.3 to 3.8 s per GB against 3.3 to 4.3 before, so the
assembler is unchanged.

## Further changes

The controller's limits are now cached until its next event, and the search for a blocking segment ends at the blocking range instead of
visiting every segment. Together (not measured apart) they took 2.81, 3.09 and 3.73 s per GB to 2.71, 2.61 and 3.21.

With the offload switched on in a temporary build of the simulation, `depot_approach` took a median of 18.15 s over ten seeds, against 18.13 s
without. Of 600 seeds of `stress transport`, the same one missed P2 in both. The committed simulation has no offload, like the emulator's TUN devices.

## Result

Three alternating runs on an idle machine with 32 vCPUs. rclone ran on the busy machine, beside this build, whose figures there are in parentheses.

| Measure | 0.2.1 | Now | curl | rclone, busy machine | Target |
|---|---|---|---|---|---|
| Gbit/s, unlimited | 1.70, 1.74, 1.78 | 4.25, 3.48, 3.70 | 3.84, 4.56, 4.64 | 2.3 to 2.6 (3.1 to 4.3) | 3.7 |
| CPU-s/GB there | 5.33, 5.12, 5.16 | 2.57, 3.03, 2.87 | 1.59, 1.59, 1.52 | 5.7 to 6.3 (2.8 to 3.6) | 3.3 |
| CPU-s/GB at 100 Mbit/s | 8.66, 8.77, 9.32 | 6.57, 8.25, 6.93 | 2.10, 2.44, 2.29 | 8.2 to 8.9 (10.8 to 12.6) | 8 |
| CPU-s, [10,000 files of 10 kB](agent-cost.md#batches-and-paths) | 3.12, 3.47, 3.65 | 2.41, 2.78, 2.69 | 1.82, 2.09, 2.03 | | 3 |

The medians meet the targets, but this machine is faster than the one on which they were set, where 0.2.1 took 7.6, 18 and 6.1. As fractions of
0.2.1, the targets are 0.43, 0.44 and 0.49, and the results 0.56, 0.79 and 0.78. Without offload in the device, a GB costs 4.5 to 4.8 s against 7.0.

## What stands in the way

**At the dock**, 1.6 of the 2.9 s are the hash, the read and the encryption. A sender with one scoreboard entry per frame could save up to 0.5 s more.

**At 100 Mbit/s** the cost is that of 330 turns a second with cold caches: transport code that takes under 1 us per segment at the dock takes 3 us, and the
announcement is 7% of the samples. curl wakes 180 times a second, and leaves the ACKs to the kernel. Turns of half the queue delay instead of a quarter
saved 8% (9.6 to 9.9 against 10.3 to 10.7), but one run of four then had 10,665 drops. An announcement for several turns would delay a new firewall rule.

**`haul load`** gains nothing: 500 trucks at 0.5 Mbit/s on the udp network take 6.6 and 7.1 cores per Gbit/s, before and after. No burst forms at that rate.
Its profile is flat, and presumably cache misses, since every packet wakes another truck several times: 19% is the upload client, 26% the transport, 13% the
emulated links, 15% waiting for timers and 10% sending. A coarser timer would save the waits, but would also batch the arrivals that the server's benchmarks measure.
