# Receiving without a full turn

## Problem

With 400 connections of three subflows, a shard spent 4.8 µs of user time per packet, ten times its budget.
Nearly every packet was alone in its connection's turn, and a turn visited every subflow's sender, timers and
liveness. The profile had no peak, only cache misses in each of those functions. The server also sent one
ACK per 2.5 packets, each costing three times a received packet in the kernel. Its thinning began at
50,000 packets a second, which the ACKs themselves kept it from reaching.

## Changes

- A plain data segment on a subflow with nothing to send takes no turn. It can only postpone deadlines,
  except that of its own ACK, so it arms the timer or queues a turn that sends ACKs and nothing else.
- The reader is woken when a whole TLS record is readable, not for every segment.
- Receive chunks come from a free list, the most recently used first.
- Thinning starts at 20,000 packets a second, with 32 segments or 25 ms.

## The risk in thinning

A receiver cannot see the sender's window: waiting for 32 segments stalls a sender whose window holds 20. The
sender therefore sets PSH twice per congestion window, and PSH always draws an ACK. To check it, I forced the
busy policy in the simulation (seconds, seed 1):

| Workload | Every second segment | Busy policy |
|---|---|---|
| clean | 15.92 | 15.92 |
| asymmetric | 19.14 | 19.34 |
| lossy | 12.69 | 12.64 |
| depot exit | 17.79 | 17.83 |
| driving | 35.26 | 37.00 |
| small file | 0.079 | 0.081 |

## Keepalives

A new subflow sent keepalives after 0.6, 1.2, 2.4 and 4.8 s, as one does after data. In a join storm those
were more packets than the joins. A join on an idle connection now starts at the full interval, which went
from 10 s to between 12 and 15 s; two still fit in a 30 s NAT timeout.

## Slow connections and collapse

2,000 connections at 0.5 Mbit/s reached 0.3 times the kernel peer. There were two causes.

The comparison was unequal. The peer's senders wrote 16 KiB at once, so one ACK served a burst, while
`haul load` paces each packet. Paced, the peer also acknowledges three of four packets, and fell from
0.96 to 0.71 (0.26-0.98) Gbit/s per CPU-second.

A saturated shard also collapsed: it received 100,000 packets a second and committed nearly nothing,
with 60% of its time in sending. The likely loop is that the full ring delays ACKs, senders take their
subflows for silent and probe every 50 ms, and each probe draws an ACK. A turn of 16 blocks holds about
1,400 packets of 6,000 subflows, so it coalesced nothing.

- A turn now continues, up to the whole ring, while its blocks are older than 20 ms. The longer the
  backlog, the fewer ACKs per packet.
- A busy shard acknowledges at once a segment that follows a gap longer than the ACK delay, which saves a
  timer and a second turn. Alone, it did not stop the collapse (0.037 against 0.032, and 0.46 with the
  longer turns); its own gain was below the noise.

Gbit/s per CPU-second on one core, alternating runs on an idle host:

| Load | Before | After |
|---|---|---|
| 2,000 at 1 Mbit/s, an interrupt per packet | 0.005, 0.009, 0.009 | 0.80, 1.04, 0.72 |
| 2,000 at 0.6 Mbit/s | 0.69, 0.73, 0.76 | 1.15, 1.19, 1.06 |
| 400 unlimited | 1.70, 1.76, 1.97 | 1.93, 2.46, 2.77 |
| 4 unlimited | 2.45, 2.88, 2.97 | 2.73, 2.98, 3.18 |

With the new busy policy forced in the simulation, seconds went from 15.93 to 15.92 (clean), 18.72 to
18.71 (asymmetric), 12.69 to 12.75 (lossy), 29.90 to 30.80 (driving) and 0.079 to 0.083 (small file).

Delaying ACKs that PSH requests was a wrong guess, and was not built: a subflow's packets are 70 ms
apart, and a sender allows a delayed ACK only 50 ms, so no permitted delay merges two of them.
