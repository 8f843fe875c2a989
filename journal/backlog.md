# A shift change's backlog

**Question for separate machines.** Behind token buckets on one machine, balancing shortens the backlog's tail, but the pipeline limit also gained only there.
Which changes shorten the backlog where the network's cost is per packet and the processors differ, and what bounds it then? Twelve servers answer that;
runs with 40 show whether it holds at full size.

## Set-up

That of [the earlier runs](where-the-time-goes.md#set-up): each server has one generator with 3,000 trucks, whose 6,000 files of 2.7 GB arrive within 2 s. Three real agents follow logs and answer requests in most runs.
**The limit** is three times the bytes over what `iperf3` carries into the servers, from a generator and two peers at once. With the generator's stream in segments of 1,400 bytes, as trucks send them,
the same machines carried 2.35 instead of 3.31 Gbit/s. So **about 1.4 times the limit is this network's floor,** although it differs between machines.

The generator now reserves its epochs beforehand, as an agent does. 0.3.0's generator got that one commit too, except in the first row below. Each build otherwise has its own trucks.

**The hosts are noisy.** The hypervisor often took 2 to 4.7 of a machine's 8 processors for minutes. A generator in that state delays its own trucks by tens of seconds, whatever the servers do.
The tables therefore also give the last truck of the median generator.

## What held it back

A study of 0.3.0 on 12 servers refuted my guess that the reads before evictions were the cause: the last truck took 38 to 48 s with them, and 44 to 47 without. It found a tail of 7 to 15 s in which one or two entry servers worked.
A packet capture then showed a larger cause. All trucks sent at once into a queue that was seconds deep, took the silence for a failure, and retried.

| Thousands of packets a second at one slow server | Data | SYNs | RSTs | ACKs and probes |
|---|---|---|---|---|
| Second 1 | 27 | 3 | 1 | 10 |
| Second 6 | 4 | 16 | 2 | 11 |
| Second 14 | 5 | 18 | 35 | 27 |

That server committed 3 to 7 MB/s for 30 s, and its neighbours 80.

## The changes in turn

Twelve servers, one run each. Each row includes those above it. The groups ran on different machines, so only large differences count.

| Change | Half, 90% and the last truck, s | Trucks with only small files: p99, s | Handshakes | Redirections |
|---|---|---|---|---|
| 0.3.0; the bug fixes after it (limit 19 s) | 8.6, 30, 48; 8.9, 32, 54 | 17; 18 | 55,000; 65,000 | 2,700; 5,100 |
| The first router, since replaced | 11.5, 40, 56 | 28 | 121,000 | 20,100 |
| The second router | 11.3, 36, 49 | 21 | 83,000 | 7,200 |
| [The links' admission](link-admission.md) (limit 19 s) | 5.6, 29, 40 | 15 | 44,000 | 5,000 |
| [The backoff](overload-backoff.md), [fewer ACKs](busy-server-acks.md), and [an export that yields](yielding-to-a-backlog.md) (limit 22 s) | 3.1, 24, 35 | 5.5 | 22,000 | 1,900 |
| Larger turns for the largest backlogs; fewer probes | 3.3, 25, 34 | 5.9 | 21,000 | 2,500 |
| A stricter signal for admission; waiting trucks move less (limit 18 s) | 3.3, 26, 34 | 6.4 | 28,000 | 1,600 |

- **The router alone gained nothing on separate machines,** although it cuts the tail on one. Its moves cost what the tail had, until admission made waiting trucks cheap to move.
- Without any export, the fourth row took 4.2, 26 and 38 s, which bounds the gain of the yield. The three changes of the fifth row were not separated otherwise.
- Trucks of 0.3.0 get most of the gain from new servers: the median generator ended at 31 s, against 29 with new trucks and 48 with old servers, on the same machines.
- **Rejected: two copies during a backlog.** Streaming a large file to two servers, and repairing the third later, took 29.9 instead of 36.7 s. Such files have two copies for up to a minute, so a zone and one more server would make saved files unreadable.
- **Wrong guess: the MTU.** Most segments of the capture were small, but that was the collapse. Afterwards 7% were.

## The router

A truck has a backlog if it waits for admission or has 128 KiB left. Busy sessions are no measure, since followed logs keep every truck busy. A server moves backlogged trucks to a replica with under two thirds of its count, saturated or not.

| Version | Fault | Change |
|---|---|---|
| Count sessions when they report progress | A congested server withholds its reports, seemed idle, and got thousands of trucks. A truck with three connections counted thrice | A timer counts each pool once |
| Compare counts | Equal counts on a server with a twentieth of the rate | Scale by the square root of the rates' ratio, unless the other backlog is short |
| Assume that the target gets twice this server's moves | A lone slow server moved one truck in 2 s, and 20 servers would overfill an idle one | Multiply by the number of servers with a larger backlog. `unequal` fell from 31.9 to 29.4 s (one run) |
| Evacuate a server whose delay is long | Three equally saturated servers swapped their queues | Not into another queue |
| Move any backlogged truck | Each move restarts its wait: 599 moves in 110 s of a steady overload | A truck without a recent commit moves only to a quarter of the backlog: 143 moves |

## Twelve servers, alternating

Seconds. "Over" means that the sampling ended first.

| Machines | Build | 90% of the trucks | The median generator's last | The last truck | Only small files, p99 |
|---|---|---|---|---|---|
| Limit 18 s | 0.3.0 | 40, 46, 39 | 58, 43, 48 | Over 78, over 90, 84 | 30, 40, 27 |
| | Now | 26, 29, 26 | **33, 30, 29** | 34, over 90, 61 | 6.4, 15, 7.4 |
| Limit 21 s | 0.3.0 | 52, 47, 47 | 70, 62, 60 | All over 73 | 30, 37, 31 |
| | Now | 28, 28, 29 | **36, 38, 35** | Over 73, 73, 46 | 6.8, 6.7, 6.6 |

In all five slow runs of the new build, the late trucks belonged to generators that had lost 2.2 to 4.7 processors. The other generators' trucks took **1.6 to 1.8 times the limit,** against a target of 1.5.
0.3.0 did worse here than its 38 to 48 s in the study. Trucks that have their epochs may make a sharper burst; I did not separate that from the noise. Where the sampling ended early, the exports were not all seen.

## Where the time goes at full size

40 servers, 120,000 trucks and 240,000 files of 108 GB. The columns ran on different machines. Every file reached the sinks with its hash.

| | 0.3.0 | Before the stricter signal | Now |
|---|---|---|---|
| The limit | 28 s | 23.2 s | 22.4 s |
| **All files saved, and over the limit** | **97 s, 3.5** | **29.3 s, 1.26** | **47.7 s, 2.1** |
| The median generator's last truck | | | 38 s, 1.7 |
| Seconds until half, 90% and the last have finished: | | | |
| Trucks save their files | 13, 54, 97 | 2.8, 21, 29 | 3.9, 31, 48 |
| Servers store their third copies | 87, 93, 121 | 46, 79, over 100 | 47, 53, over 111 |
| Servers export | 123, 135, 139 | 77, 89, 93 | 83, 85, 85 |
| Trucks with only small files: median, p99 | | 2.1, 4.6 s | 2.4, 9.8 s |
| A server's 8 cores until 90% of the trucks had finished: | | | |
| Computing: packets, disk, ingest, peers, handshakes | 1.00, 0.56, 0.43, 0.26, 0.16 | 0.73, 0.45, 0.29, 0.24, 0.05 | 0.73, 0.45, 0.27, 0.29, 0.07 |
| Sending: the tunnel and kernel threads | 2.22 | 2.05 | 2.15 |
| Idle with disk requests pending; idle otherwise; taken by the hypervisor | 0.40; 1.88; 0.14 | 0.33; 3.17; 0.62 | 0.38; 2.80; 0.75 |
| The tunnel's main thread | 0.98 | 0.92 | 0.95 |
| Thousands of datagrams a second from and to the trucks | | 90, 15 | 68, 18 |

The middle column's machines carried a third more small packets, at the same rate of `iperf3`. Its three slowest servers still lacked about 2,000 third copies at 100 s, of files that were exported by then.
The last column's last trucks belonged to two generators that had lost 2.8 and 3.9 processors.

One more pair ran both builds on the same machines, whose limit was 20.7 s. One generator's records were not fetched, and the sampling ended before the exports.

| | Before the stricter signal | Now |
|---|---|---|
| The median generator's last truck; the last of all | 34 s; 35 s | 36 s; over 58 s, on one generator that had lost 2.2 processors |
| Trucks with only small files, p99 | 5.4 s | 10.4 s |
| Handshakes | 62,000 | 96,000 |

So most of the difference between the columns is the machines. But [the stricter signal](bugs/delay_of_other_trucks_throttles_server.md) or the stricter overload mark, which came together, cost about 2 s, and double the small files' wait.
They stay, since idle servers throttled fast trucks without them. Seeing a burst's queue sooner is the next gain.

**A zone and one more server** were killed from 15 to 35 s, on the last column's machines. The others kept 15 to 19 Gbit/s of 24, and the last truck took 64.5 s. 2,195 attempts failed and were repeated, every file reached the sinks, and repair had ended at 92 s.
The agents' requests took at most 15 s.

## One machine

`backlog_tail.py`, alternating on an otherwise idle machine, on seeds 11 to 13, which guided no change. The limits are 16.3 to 17.6 s, without headers.

| Case | Last truck with 0.3.0, s | Now | Over the limit | Longest commit gap: 0.3.0; now |
|---|---|---|---|---|
| Unequal | 35.5, 34.8, 42.6 | 25.9, 25.8, 26.6 | 1.57, 1.58, 1.51 | 2.5; 12.3 |
| Tripled | 42.5, 43.1, 39.3 | 25.0, 26.5, 27.2 | 1.51, 1.51, 1.63 | 2.5; 14.5 |
| Shared | 39.3, 42.7, 39.0 | 26.7, 26.3, 31.0 | 1.62, 1.61, 1.76 | 28.2; 17.8 |
| Equal | 27.0, 26.4, 27.2 | 24.9, 23.4, 26.3 | 1.51, 1.44, 1.49 | 2.3; 10.6 |
| No backlog | 46.7, 26.3, 53.5 | 46.8, 26.3, 53.6 | | 0.5; 0.7 |

| The overload scripts, in the same runs | 0.3.0 | Now |
|---|---|---|
| Mbit/s committed on links of 10 | 0.0, 0.0, 0.2 | 8.1, 7.3, 7.0 |
| Mbit/s on starved processors, where 200 trucks commit 96. The servers used 0.15 and 0.28 processors | 0.3, 0.4, 0.4 | 119, 119, 106 |
| The slowest urgent file, s | 27, 10, 30 | 4.0, 3.1, 5.3 |
| A waiting truck's longest commit gap, s | 72, 80, 69 | 29, 25, 25 |

Other figures, in three alternating runs on real packets, with 0.3.0 always first:

| Median | 0.3.0 | Now |
|---|---|---|
| The depot approach, with `send` and the agent, s | 18.6, 19.2 | 18.6, 19.3 |
| Two docks with `send`; with the agent (three to six samples), s | 2.25, 1.99; 1.88, 1.64 | 2.01, 2.02; 2.04, 1.77 |
| A failover's longest pause (the worst of 12), s | 1.02 (1.31) | 0.81 (1.75) |
| Shares of a cell, in several cases | 0.96 to 1.17 | 1.00 to 1.15 |
| `server_capacity.py production`, CPU-seconds per GB, each run | 26.1, 22.9, 25.2 | 27.6, 26.1, 25.3 |
| The same with fast trucks on tmpfs; files of 2 kB a second | 15.8; 16,500 | 15.8; 16,900 |

Three roads agreed within 1.3%. `production` was higher in all three pairs, which may be the known effect of the order on a disk; I did not reverse it.

## What stands in the way

- **The plateau** is the tunnel's main thread, at 0.95 of a processor. Of the trucks' packets, 85% are segments of file data, so fewer control packets could gain 15% at most.
- **The start** loses about 2 s, and holds the small files' p99 above 3 s. Their 55,000 openings and 14,000 to 22,000 handshakes arrive within 4 s, and the generators' processors are then nearly full. Their bytes alone take 1.6 s, beside 2 s of arrivals.
- **The last 10% of the trucks** take 7 to 8 s, of which the servers are full for about half. The rest are the largest backlogs, at their own links' rate, and trucks of the slowest server.
- **On one machine,** headers and resent bytes take a tenth, and the last trucks speed up slowly after the congestion, since they took the server's queue for a shared cell. I left the congestion control alone, because P6 depends on it.
