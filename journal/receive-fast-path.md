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
