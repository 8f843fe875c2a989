# Few large uploads at once, and small files first

## Problem

In a backlog, about 2,300 trucks per server sent at once. The queue in front of the server was seconds deep, but its threads were idle and its peers' delay short, so neither
[admission](admission.md) nor the [pipeline limit](pipeline-limit.md) started. On slower links the same burst [prevented every commit](bugs/saturated_links_commit_little.md).

## Design

`PipelineLimit` now always bounds the pools that have a large upload, and `AdmissionQueue` makes the others wait. A waiting truck is quiet and cheap to move, and few fast flows need fewer packets than many slow ones.

- The bound starts at 16 per thread, and grows by the factor e in 500 ms. Shares of the unreleased bytes exist only after a congestion, so a light load has no limit on its rate.
- `LinkMonitor` gives one measure of congestion, which moves both the bound and the total of the shares. The total stays above 480 ms of the commit rate.
- The bound aims at 512 KiB per pool. After 3 s of saturation it admits at least a fifth of the pools, for rounds of 15 s, as far as each gets 16 KiB.
- Pools with only small uploads do not wait in their first 8 s, and each takes 32 KiB from the others' shares.
- Pools with three times the mean backlog keep four slots and shares each, up to a third of all. Trucks open only 1 MB ahead, so they report their backlog in `Heartbeat`.

## The signal

Most numbers come from the simulation: one server behind a drop-tail queue, with trucks of one link. The host lost up to half of its processor time to other guests, so real runs were too noisy for tuning.

| Signal | Verdict |
|---|---|
| None: a bound from the rate and the round trips alone | Not built. A slow truck and a congested fast one look the same, so the bound must either starve the first or admit the second |
| The mean loss, with a baseline learned at the limit's minimum | Fixed the backlog. But 100 trucks with 3% loss on their own links took 15.0 instead of 6.5 s, and 200 slow ones with 8% took 81 instead of 21 |
| The mean loss and delay, once 1.5 times the pools bring under 1.2 times the bytes | Both cases recovered. A burst of slow trucks still took 15 instead of 9 s, since their rejected first bytes looked like a plateau. On a noisy host no plateau was found |
| **The median one-way delay of segments that follow a pause of 150 ms to 5 s** | Chosen, from TCP timestamps. Such a segment has not queued on its own link, nor woken a radio. Waiting trucks supply them |
| The same without further evidence | [Throttled idle servers](bugs/delay_of_other_trucks_throttles_server.md) |
| **Input of which under a quarter commits for 1.5 s** | Added for connections that start behind a full queue, and so cannot measure it |
| **The loss, at a plateau and while that delay is at least 2 ms** | Kept for queues shorter than the delay's target of 100 ms |

## Steps

Simulated, one run each.

| Step | Load | Before | After |
|---|---|---|---|
| The bound | 750 trucks, 280 Mbit/s, 30 ms of queue: last truck over the limit; last truck with only small files; packets | 1.39; 14.6 s; 687,000 | 1.20; 2.7 s; 390,000 |
| Small files are not rejected, and reduce the shares | 400 trucks, 50 and 85 Mbit/s, 2 s of queue: last truck with only small files | 12.6 and 4.7 s | 6.5 and 3.6 s |
| Favored backlogs, with a stricter rule for raising the bound | A quarter of the files on 0.5% of the trucks, four runs: last truck over the limit | 1.36, 1.28, 1.25, 1.23 | 1.20, 1.24, 1.17, 1.08 |

- Rejecting small files was a wrong guess. On 12 servers it made trucks repeat bytes that they had sent with the `Open`.
- Favored backlogs first gained nothing, because only waiting trucks reported theirs.

## Third copies on a slow link

In the `shared` case of `backlog_tail.py`, two servers have half the rate. Commit gaps of 14 to 31 s belonged to trucks whose two other replicas are both slow. Their bytes queued behind 10 to 17 MB of third copies
from each sender, and later behind 16 MB of repair reads.

| Step, on seed 1 | Last truck (limit 16.2 s) |
|---|---|
| Before; with the bound alone | 41.5 s; 39.6 s |
| Third copies get a window of 200 ms on a link that has had a delay of 700 ms | 35.9, 37.6, 36.2 s. The fast links were marked too, and repair filled the tail |
| The slower of two marked links yields, and repair shrinks its window while its reads take over 300 ms | 26.3 s. **Rejected:** when all links were saturated, the trucks took the freed capacity. Three times the committed bytes were 111% of the link's bytes, so third copies fell behind for good |
| The mark needs 1.5 s, and a copy yields only beside an unmarked link; with repair's window and the router's rule | **23.8 s**, and 92% |

## Result

`backlog_tail.py` on a busy host, one run per seed. The new builds also have the router's, the trucks' and the peers' changes of this release.

| Case and seed | Last truck over the limit: before; after | Trucks with only small files, p99 in s: before; after |
|---|---|---|
| Shared 1, 2, 3 | 2.56, 2.22, 2.13; **1.47, 2.06, 1.64** | 6.9, 6.0, 5.1; 4.4, 4.5, 5.3 |
| Unequal 2, 3 | 2.82, not run; 1.57, 1.55 | 14.7, not run; 5.3, 5.9 |
| Equal 2 | Not run; 1.51 | Not run; 3.4 |
| Tripled 2 | Not run; 1.42 | Not run; 3.9 |
| Equal rates with 2 s of queue, 2 | 1.63; 1.22 | 6.1; 4.7 |

Without a backlog, no pool was preempted. `shared` misses its target of 1.5 on two seeds, and still has commit gaps of 12 to 19 s. The slow servers cannot take three copies in under 1.65 times the limit.
The small files' times include the 2 s over which they arrive.

## Costs

- A burst on an idle server starts later. 100 fast trucks on one thread took 1.6 instead of 1.0 s, and 300 slow ones 11.3 instead of 9.1 s.
- On a saturated link, large files have commit gaps of up to a round, where all used to crawl together.
- A pool with a large upload waits as a whole, since `Admission` knows only priorities. On saturated links, a followed log beside a clip lagged by 5 to 8 s at the median, against 1.5 to 2 before.
- If most of a thread's bytes share one depot's deep queue, the thread takes it for its own link.
- While one replica's link is slow, files have two copies for longer.
