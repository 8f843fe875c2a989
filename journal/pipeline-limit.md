# Bounding the bytes that await a commit

This is the design of 0.3.0. [A later one](link-admission.md) keeps the shares, and changes their signals and the number of admitted pools.

## Problem

At [full size](where-the-time-goes.md) a backlog took 2.7 to 3.3 times its limit, because the servers' links were saturated.
[Three admission controllers](bugs/saturated_server_link_collapses_throughput.md) had failed on one machine.

## Set-up

Three servers with two packet threads run in one network namespace, with their data in memory. An `htb` class of 300 Mbit/s with 30 ms of queue carries all that is sent to one server's
two ports. Each byte enters every server, so the cluster can commit about 280 Mbit/s. 1,500 trucks have three links, 50 Mbit/s and 60 ms. The runs had eight processors of a busy host.

| Load | Options of `haul load`, beside `--ca-dir DIR --trucks 1500 --connections 1500 --truck-mbit 50 --rtt-ms 60` |
|---|---|
| Steady | `--paced --busy-connections 1500 --file-size 2MB --file-rate 0 --duration 15` |
| Backlog: 4,000 files, about 1.8 GB | `--duration 2 --file-rate 2000 --size-scale 0.05 --stripped-fraction 0.33 --drain 80` |

A backlog's limit is its size at 300 Mbit/s, without headers, which add about 7%.

## Where the link's bytes went

**The earlier test measured something else.** It gave `haul load` no `--ca-dir`, so its 1,500 connections were one truck, and their reservations of an epoch denied each other: in 24 s there were
4.4 million peer messages, 8,054 timeouts and only 664 opened uploads. The three controllers were probably judged by that noise. With distinct trucks (one run each):

| | Steady, 24 s | Backlog |
|---|---|---|
| Bytes on the links | 2,842 MB | 6,843 MB |
| From trucks | 1,887 MB | 2,256 MB, a third more than the files |
| Between servers | 490 MB | 4,093 MB, of which 957 were repair |
| Committed | 166 MB, or 54 Mbit/s | All, after 1.40 times the limit |
| Handshakes; redirections | 923; 10 | 5,094; 2,917 |

So handshakes and retransmissions are not the cause. A link is shared by flow, and 1,500 subflows meet two connections of peers. Each server took 210 Mbit/s from its trucks and could pass on a
tenth of it, until 500 MB awaited a commit. In the backlog, those queues made servers look degraded in turn. Their trucks moved, and sent again what had not committed, and third copies needed repair.

## Options

| Option | Verdict |
|---|---|
| Another `TCP_CONGESTION` for the peers | 54 Mbit/s with CUBIC as with BBR. No controller gives two flows the share of a thousand |
| Admission alone | Not built. Two trucks fill a server's share, but a round of 15 s needs a fifth of all to be admitted |
| A cap on each subflow's window, as for a busy processor | Not built. Two segments per round trip from 500 trucks are twice the capacity |
| One dynamic limit for the thread's unreleased bytes | Not built. A small file would wait a whole round of readers for each 32 KiB |
| **A share of unreleased bytes for each pool** | Chosen. A truck sends as its bytes commit, so the peers' rate clocks it, whatever the controller's error |

| Signal | Verdict |
|---|---|
| The time until a release | It includes the batch and the disk. If those exceed the target, the limit shrinks without end |
| `ServerHealth::delay_us` | It lags by a second, and fades for longer |
| **The delay of the faster peer link, with each release** | Chosen. It is 0 on a single server, and ignores one slow replica. Without a quorum there is no sample |

## Design

`PipelineLimit` starts after 500 ms with a delay above 300 ms, if the thread has eight pools. It then adjusts one total so that the delay stays there. Pools get equal shares, and what slow ones
do not use raises the total. The limit ends at 4 MiB per pool.

- A session stops reading at its share, which trucks of 0.2.1 already know from a slow disk, and do not count as a stall.
- Stopping is not enough, since the windows already offered were about 750 kB per connection. `Stream::set_receive_limit()` shrinks each subflow's window to half of the share, less the unread bytes.
- A file of up to 256 KiB, or an urgent one, adds to its pool's share.
- Admission takes as many pools as get 64 KiB, and at least 128.

Peers whose round trip alone exceeds 300 ms would keep the limit at its minimum; a peer counts as silent after 400 ms anyway.

## Steps

One run each.

| Step | Result |
|---|---|
| First version, only for 32 pools or more | Steady: 246 Mbit/s. Backlog: 1.22 times the limit. Below 32 pools the collapse returned, with 1,468 redirections and 134 MB of repair |
| The same without admission | 1.19, with 10% more packets to the trucks. It is kept for fleets in which one record per truck exceeds the total |
| Eight pools start it and no count ends it; one record per read; an additive increase | 1.11; 16 redirections; 1 MB of repair. A server holds 9 MB instead of 12. These three were not measured apart |
| The same with 128 KiB per admitted pool, and at least 32 | 1.15; the p99 of trucks with only small files rose from 5.8 to 15.1 s. Not kept |
| Three further generators beside 1,200 trucks | Time slices gave trucks of 0.1 Mbit/s a third of their links' rate, and files of 100 kB a p99 of 11.3 s, against 1.2 before. Those slow trucks still got six times as much as before, and trucks of 0.2.1 a gap of 11 s instead of 25 |
| Pools wait only if one record of each would take over 2 s to commit | The small files' p99 was 0.9 s, but the slow trucks gained little, and that run used only 73% of the links. Backlog: 1.23 and 1.17, with 1,600 redirections and 377 and 144 MB of repair (at `-O1`). Not kept |

## Result

Alternating runs, two side by side.

| | Before | After |
|---|---|---|
| Steady, Mbit/s (30 trucks: 255) | 184, 80, 115 | 247, 247, 248 |
| Its longest commit gap, s | 10.8, 15.0, 13.5 | 7.8, 8.8, 8.4 |
| Backlog over its limit | 1.41, 1.41, 1.25 | 1.18, 1.12, 1.14 |
| Its longest commit gap, s | 43.6, 48.6, 40.8 | 5.9, 3.2, 4.2 |
| Its repair, MB | 956, 1,074, 967 | 9, 12, 16 |
| Its trucks with only small files: p99, s | 8.9, 13.2, 9.0 | 7.3, 7.4, 7.5 |
| Steady with CUBIC for the peers, Mbit/s (one run, as below) | 144 | 241 |
| With one link of 900 Mbit/s and 100 ms for all | 102 | 233 |
| With six servers of 150 Mbit/s | 222 | 213 |
| With 2 ms of queue | 159 | 158 |

The last two rows gain nothing. In neither did the trucks' bytes pile up before; with the short queue, losses leave a fifth of the link unused. A small file behind its own truck's large ones
still waits for them, so the p99 of all small files in the backlog stays near 50 s.

## What remains

- An independent test ran 300 trucks and real senders of both releases on one link of 120 Mbit/s, also with a killed server, a paused one and commits through the archive. Every send was saved in six
  runs, while several failed without the limit. But the trucks committed 8 to 32 of about 40 Mbit/s, and reopened 5,000 to 21,000 connections, at a load average of 200 to 300. That was not traced.
- Time slices delay slow trucks and small files, as shown above. The likely cause for small files is that a pool with a slice in the last 15 s is no newcomer, and so waits for a whole round.
- An urgent file behind its own truck's throttled bytes was not measured.
