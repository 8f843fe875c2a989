# Verdicts that expire

## Problem

`depot_approach` took 62 s for an ideal of 16.9, because a Wi-Fi queue of 13 packets passed for a policer, and the verdict's own bursts
confirmed it ([simulated-hosts.md](simulated-hosts.md)). Docks and 40 of 200 arrivals were also over 5% slower than with `bbr`.

Figures are simulated with the hosts' timing unless stated. Seeds from 100 guided the work, and one last choice also saw the cell seeds 0 to 9 of
the test. "Tiny" is the mean time over the ideal of 30 depot workloads whose queue is under 45 kB. Shares are medians of 6 to 16 seeds beside
Reno and CUBIC, and move by 0.15 between sets. Rows were measured in turn, so compare only within a row.

## Two designs

The model-based one (commit 52a90ec1, 184 lines, 9 constants of its own) paces at the maximum delivery rate, bounds its flight after loss at a
full queue as BBRv3 does, and divides its probes and its queue among links with one delay signature. RFC 8382's statistics need longer than
many uploads last, so it used the existing signature. It was written once and not tuned, which favours the other design.

| Seeds from 100 | 0.2.1 | Model-based | `adaptive`, revised |
|---|---|---|---|
| 100 roads: median, p90 | 1.066, 1.177 | 1.126, 1.369 | 1.058, 1.149 |
| Depots: mean | 1.172 (60) | 1.097 (40) | 1.041 (40) |
| `depot_approach`, s | 54.4 | 20.3 | 18.1 |
| Cells outside their limits, of 51 | 11 | 33 (four seeds) | see below |
| Shares behind a policer | 1.3, 1.2 | 22, 18 | 1.2, 1.1 |
| Other traffic's RTT on the LTE trace, ms | 282 | 395 | 274 |

A rate model has no notion of a share: it takes too much of a short queue and too little of a deep one. It does send less twice (1.01 times
the file at depots, against 1.06). The last column is from builds during the work.

## Telling a policer with other flows from a tiny queue without any

Both drop without delay. A link that has starved its competitors sees exactly what a lone link sees, so only an experiment can tell.

| Design | Result |
|---|---|
| Yield, then judge by the rate that a reclaim of 3 rounds delivers | `depot_approach` 17.8 s, but 12 to 14 shares: the bucket and the others' back-off hide the overflow |
| Pause and send one burst, which a bucket passes and a tiny queue drops | 1.1 and 1.4 shares, but 32 s: one test at a low rate made the wrong verdict |
| The same at half the rate, only for an unresolved delay | 19 s; 1.9 and 1.5 shares, single runs up to 16: other flows' slow start empties the bucket |
| Yield for 32 rounds, reclaim 90% for 8, and judge by loss | 17.8 s; 1.5 and 1.1 shares, one run of 70 whose steady loss started no experiment |
| Start on persistent loss in any queue under 10 ms | Simulated 18 s, but **32 to 44 s on real packets** on an overloaded host (`bbr` 31 to 37) |
| **Count holes, not lost packets; no decrease in an unconfirmed yield** | 21.8 s there (`bbr` 34.5), one run |

A late emulator, like a stalled radio, passes its backlog as one burst. That leaves one hole, where a policer leaves many. The simulation has no
such stall before the queue, so only real packets showed this.

## Each change

| Change | Gain |
|---|---|
| Pacing under contention too, where it was ten times the rate | Removes the loss that confirmed the verdict. 20 ms queue 1.46 and 1.94 to 1.22 and 1.22 shares, against the earlier belief that pacing evades loss |
| No pacing for a minority in a cell with stalls | Restores that cell from 0.49 to 0.62 shares (0.2.1: 0.67) |
| In a shortened target, the window covers aggregated ACKs and pacing follows the rate | Median dock 1.34 to 1.06, with the two rows above |
| An overflow of a tiny queue does not reset the maximum rate | Tiny 1.079 to 1.063 |
| The time between experiments grows by 16, not 4 | Tiny 1.063 to 1.054 |
| The turn interval bounds the burst of a slow link too | It had held Wi-Fi at 19 of 90 Mbit/s for 1.3 s: its bursts kept the rate below its own threshold |
| Full segments that are lost three times are no evidence of merging | A tiny queue had cut the MSS: 0.7 s of `depot_approach` |
| A late turn's burst fits the queue; a yield ends after 128 rounds without loss; a reclaim must exceed the rate of the last loss | Together, tiny 1.078 to 1.046 |
| One early ACK ends the collapse limit | It took 0.7 s to grow out of each stall. Not measured alone |
| A shallow queue's loss window decreases further if it has regained little | Policer 1.96 and 1.68 to 1.17 and 1.09 |
| No adoption of the flight beside a contended link; persistent loss is contention; a route change keeps the peak RTT and needs two slow rounds | Together, 20 ms queue 1.49 to 1.10 beside Reno, and the 50 ms queue's worst run 7.8 to 1.1 |
| A full queue is contention if a neighbor with a similar RTT has found it | 16 CUBIC flows: worst run 4.1 to 2.0 |

## What failed

| Design | Result |
|---|---|
| The further decrease in deep queues too | One BBR flow left 0.48 shares against 0.53, and 0.54 against 0.63 on other seeds |
| Deleting the detection of missed overflows | Little change in the simulation, but 1.47 against 1.04 shares beside Linux's Reno (six runs each) |
| Deleting the stricter first share measurements | A start 0.5 s late took 2.7 shares |
| A dominant share from 0.65, not 0.7 | One CUBIC flow left 0.67 |
| Probes of at most 30% in a tiny queue; a pacing gain of 1.03 there | Tiny 1.080; 1.099, against 1.063 |
| A pacing gain of 1.1 everywhere | Five stored P2 seeds changed their result |

The controller has 75 named constants against 76, counted alike, and three of the removals only merged equal or similar values. It did not
become simpler. A verdict of a shared queue still lasts until the delays contradict it.

On 40 `highway` and `rural` roads of 0.2.1, the median of 1.054 fell to 1.038 without outages, to 1.031 without rate steps, and to 1.020 on
constant links without loss. Handshakes, framing and the tail thus take half of the target's 4%, before any event costs its round trip.

## Results on seeds from 9000000

| Simulated | 0.2.1 | Now | Target |
|---|---|---|---|
| 200 arrivals: median, p90, p99 | 1.032, 1.36, 3.14 | 1.013, 1.055, 1.245; **worst 1.84** | 1.05; worst 1.25 |
| Of those, over 1.05 times `bbr` | 40 | **3**, up to 1.21 | 0 |
| 500 roads: median, p90, p99 | 1.055, 1.149, 1.312 | **1.050, 1.145, 1.315** | 1.04, 1.12, 1.25 |
| Of those, over 1.05 times `bbr` | 7 | 0 | 0 |

`haul stress transport --seed 300000001 --count 20000` fails P2 in 19 seeds against 22, one change before the last.

On real packets and an overloaded host, ten runs each, the truck takes 1.05 shares beside Reno (0.81 to 1.35), 0.90 beside CUBIC (0.45 to 1.36)
and **0.585** beside BBR (0.27 to 0.67; the target is 0.6). At a load of three per core, `depot_approach` took 47, 62 and 24 s, `bbr` 53, 43 and
28 s, and Linux 75, 53 and 27 s: the host then decides.

On 32 idle vCPUs, three seeds with the contenders running at once, `depot_approach` takes the agent 18.61, 18.28 and 18.34 s and `send` 18.34 to 18.39;
`bbr` takes 19.5 to 20.1 s and Linux 21.3. Twelve arrivals take 1.03 times their ideal (worst 1.145). Eleven simulations agree within 5%, and all within 15%.

Simulated, 43 of 51 cells meet their limits against 37, and 3 of 510 runs exceed four shares against 4. Of 100 depots, 9 take over 1.05 times as long as
with `bbr`, against 19; the worst is `crowded_wifi_9000073` with 1.40, which was not traced.

Not measured: simulation against real packets in all families, 16 runs on 8 cores, and the RTT on the LTE trace against the kernel's BBR.
