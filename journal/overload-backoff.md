# Trucks back off from an overloaded server

## Problem

Three servers with 0.2 processors commit about 90 Mbit/s from 200 trucks, and 0.2 from 1,700. A temporary census in the load generator showed why, in packets per second:

| From the 1,500 further trucks | SYNs | Probes | Retransmissions | RSTs | ACKs | New data |
|---|---|---|---|---|---|---|
| Before | 28,000 | 10,000 | 3,000 | 2,500 | 4,000 | 900 |
| With the first mark | 200 | 1,100 | 3,500 | 200 | 4,400 | 2,000 |
| With the floor on timeouts | 10 | 100 | 0 | 0 | 1,700 | 9,500 |

On separate machines, a queue of seconds in front of a server had the same effect: one flow sent 30 probes in 600 ms, and a closed one up to 19 RSTs.

## Options

| Option | Result |
|---|---|
| One budget per pool, which shrinks while everything is silent | Not built. An overloaded server answers a third of the packets, so a pool is never silent for long. And a real outage needs a probe per link and second for P2, which for 1,700 trucks is already the capacity |
| **The server says that it is overloaded** | Chosen. Nothing changes for a truck in a tunnel |
| Say it inside TLS | `Admission` does, but only after the server has read an `Open`, and not in a SYN/ACK |
| A flag, with an interval that the truck derives from its duration | 2 Mbit/s. SYNs and probes ceased, but the socket held 3 s of packets. Each heartbeat and each reply was probed, retransmitted and reinjected, and Karn's rule kept the RTO from learning |
| **The interval in the mark, as a floor for every timer on both sides** | 103 Mbit/s, of a capacity of 96 |

## Design

- The mark is in the urgent pointer, like that of [deferred ACKs](predicted-acks.md). Older trucks ignore it. A middlebox that clears it leaves that truck without a backoff. No real firewall was tried.
- The interval is twice the input delay, from 120 ms of it, or twice the delay in the network, if three quarters of at least 128 subflows see 250 ms. The median of 24 let one congested cell mark every truck. It also grows with the age of a backlog in the host, since a full socket delays no further. It halves each second after.
- Each connection varies it by 25%. It bounds loss probes, timeouts, the silence of a subflow, probes and SYNs, and postpones replacement joins. An idle or waiting pool has a floor of 1 s without any mark.
- The pool opens no further connection, and tries one other server at a time, 2 to 30 s apart. If that SYN/ACK is marked too, it sends no `ClientHello`.
- The backoff ends 0.75 s and 1.5 intervals after the last mark, so a dead server is left.
- **Late answers** need no mark. While a link's answers are over 500 ms late, probes are half an RTT apart, and neither its subflow, its connection nor the server is replaced.
- A closed flow sends two RSTs per second. With one, a stored seed paused for over 2 s.
- A large file sends 8 KiB before `Opened`, since a waiting pool's bytes are rejected. Applying that after `Reserved` too broke two failover tests, and gains nothing.
- Servers other than the current one get SYNs every 4 s instead of every second, after the first twelve. A stripped link's joins back off by a factor of four instead of two.

The first version spun: an idle pool's deadline for a new multipath connection stayed in the past while the mark postponed it. `haul stress overload` found that.

## A busy server's packets

`backlog_tail.py --trucks 2700 --rates-mbit 180,180,180,180,90,90 --peer-mbit 1500 --queue-ms 2000`, in thousands of 1,550 from the trucks, one run each. All apply while `Progress` says that the server is busy.

| Change | Before | After |
|---|---|---|
| Probe a pause of the ACKs after 100 ms, counted from the smoothed RTT | 53 probes, and as many answers | 13 |
| Acknowledge a short reply with the next segment, within 30 ms | 71 ACKs | 54 |
| Probe the MTU after the first delivery instead of the 16th | 128 short segments | 72 |

I first took the small MTU for the largest item, from a capture during a collapse. Without one it concerns 7 to 9% of the segments, so a remembered MTU was not built.

## Costs

Against the code before the work on the backlog, so with the changes to admission and ACKs. The simulations have the same fresh seeds.

| | Before | After |
|---|---|---|
| `haul stress transport`: failures of 12,000 from 9100000 | 7 | 6 |
| `haul stress stream`: of 4,000, with the backoff alone | 26 | 25 |
| 150 roads over the ideal: median, p90; p90 of the longest gap | 1.051, 1.146; 0.77 s | 1.050, 1.146; 0.76 s |
| The same with `--busy-server` | 1.052, 1.149; 0.77 s | 1.058, 1.153; 0.84 s |
| 40 arrivals: median, worst | 1.015, 1.34 | 1.015, 1.34 |
| The same with `--busy-server` | 1.019, 1.31 | 1.020, 1.30 |

The three changes for a busy server account for 0.001 of that median and 0.05 s of that gap. With `--busy-server`, 6 of 6,000 transport seeds fail without them and 6 with them.

While a server is marked, the loss of a path or of the server is noticed later, by up to its interval.

## What remains

- **The share of the capacity.** The 103 Mbit/s above are one run, before the new admission. With it, `starved_servers_commit_nothing.py` committed 67% and 78%, on a crowded host. The target is 80%.
  The packet threads are saturated, and send a small record for every two data segments; heartbeats and receipts were not separated.
- **SYNs are still read before they are dropped.** Trucks that have a connection send hardly any, so a socket filter was not built. But if 1,500 trucks lose their connections at once, they have no mark, and send 38,000 a second.
  The rate then falls to a tenth for 15 s, and recovers. A filter would keep the established uploads running meanwhile, and would help against older trucks, which ignore the mark.
