# Two windows instead of modes

## Problem

The `adaptive` of 0.1.1 (`congestion-control.md`) had three modes, six classifiers and 116 constants. On roads, where
rate, handovers and MTU vary together, it took 1.188 of the ideal (p90 1.50). A prototype used the larger of a delay
window and a loss window, and reached 1.035 with five transport changes, without proxies, and against an ideal that was
about 0.005 kinder. It was unfair in deep queues and slow on Wi-Fi queues under 5 ms.

Figures are from `benchmarks/congestion_study.py`. Road seeds from 20000 and cell seeds from 100 guided the changes;
seeds from 0 were seen before the last two. Shares are medians against Reno, CUBIC and BBR; a median of 10 seeds moves by
0.1 to 0.3 between seed sets. "Bulk" marks a faster throwaway harness with `BulkSender` in place of the transport. It
finds faults but cannot calibrate: one CUBIC flow gets 1.22 shares in it, and 0.82 through the real transport. The pool
and the transport changed during this work, so compare figures only within a row.

## From the prototype

The prototype's own failed attempts: plain `bbr` (1.185); every link volatile (1.043, but 18 shares in a 20 ms queue); a
fixed target of 0.5 RTT + 40 ms (sends 1.23 times the file); an unlimited CUBIC loss window (p99 1.40 against 1.19); a
fall of the RTT as a loss (0.77 shares). Ported unchanged, it gave 1.096 against 1.188.

| Fault | Cause | Change | Before | After |
|---|---|---|---|---|
| Shallow Wi-Fi with random loss (bulk) | A tolerance of 2 ms made every loss one at a full queue | Place each loss between the lowest round mean and the RTT of an overflow | 2.83 | 1.00 |
| 16 CUBIC flows (bulk) | Small windows have noisy RTTs; one verdict of separate queues lasted for ever | Minimum per bin; that verdict expires; competing links are coupled by default | 4.11 | 2.27 |
| 500 ms queue; volatile cell, Reno | The share is decided before the first loss | CUBIC's convex growth, and a few percent per RTT until that loss | 0.47; 0.57 | 0.77; 0.97 |
| 8; 16 CUBIC flows | Too fast an increase | 0.55 instead of 0.65, 3% instead of 5% | 1.41; 1.51 | 1.24; 1.19 |
| 8 BBR flows | Startup's share decays slowly | The first loss halves | 1.46 | 1.19 |
| Start within 1 s after Reno (bulk) | The queue is never seen empty, so no share was measured. Two real runs of 44 took 6 shares; this is the likely cause | Two first measurements, from 30 ms of queue | 1.92 | 1.65 |
| `shallow_wifi`, saturated server | One ACK per 32 segments releases a burst, and biases the rate | Rate from the prior ACK, window plus ACK size, PSH every quarter queue | 20.6 s | 14.3 s |
| Collapse beside a 700 ms path, gaps over 2 s in 60 runs | Startup paced at 3.6 times the delivery rate and overflowed a 30 ms queue | No extra pacing gain in probes; costs 0.6 to 1.7% on long paths | 14 | 4 |
| Lone Wi-Fi taken for contended | Its window was divided by the number of links | Divide by rate; contention ends after 50 RTTs without a queue | 1.69 | 1.30 |

## Ablation

Each row removes one mechanism, before the new reinjector. Roads: mean of 45 `highway`, `rural` and `depot_departure`
seeds. Shares: 8 seeds.

| Removed | Roads | Largest other effect |
|---|---|---|
| Nothing | 1.080 | |
| Contention | 1.080 | 17 shares in a 20 ms queue, 116 behind a policer |
| Share measurement | 1.104 | 500 ms queue, CUBIC: 1.48 against 0.73 |
| Its stricter first measurements | 1.080 | 8 CUBIC flows: 1.23 against 0.97 |
| Delay signatures | 1.084 | Standard cell: 1.16, 0.96, 1.20 against 1.00, 0.91, 0.93 |
| Growth before the first loss | 1.080 | 500 ms queue: 0.80, 0.64 against 0.89, 0.73 |
| The smaller decrease in shallow queues | 1.080 | Lone shallow Wi-Fi (bulk): 1.007 against 0.999 |
| A target that follows the peak delay | 1.089 | |
| Probes after startup | 1.078 | Road p90 1.207 against 1.182; policer 1.39 against 0.91 |
| Random loss counted as delivered | 1.079 | None in this set, which lacks the long lossy path that it is meant for |
| Route change detection | | An RTT step from 40 to 160 ms: over 120 s against 18.9 |
| Restoring 80% of the mean rate on an empty queue | 1.080 | None. **Deleted** |
| No delay window below a share of 0.2 | 1.073 | 8 BBR flows: 0.63 against 0.46. **Deleted** |

## What failed

Road figures are means of 120 seeds, against 1.083.

| Design | Result |
|---|---|
| A longer queue (40% of the peak, 1.5 times the limit) | 1.094: handovers drop more |
| A shorter queue with faster pacing and probes | 1.082 |
| A probe that starts at the first ACK of an empty queue | 1.083 |
| Larger probe steps | 1.079, all from false contention; broke the 2 s behind a merging middlebox |
| A larger initial window and startup gain | 1.081; `rural` worse |
| The rate over 150 ms instead of an RTT | 0.4% on long paths (bulk), but twice the gaps over 1.2 s |
| Ending a probe at 25 ms of queue | No gain |
| Dropping the maximum rate at twice the target RTT | `driving` 35.4 s against 31.2: a stall is no lower rate. Kept for the initial rate only |
| A target of up to 20 nominal delays, for `driving` | No faster, and the RTT rose from 232 to 547 ms |
| A lone link's loss window at most 1.3 delay windows | UMTS RTT 564 against 686 ms, but 0.49 shares beside one CUBIC flow |
| CUBIC's concave region | 1.54 shares beside CUBIC |
| Slow start from 6 segments up to 40 ms of queue | 0.40 shares beside CUBIC in deep queues |
| Three first measurements; one | Deep queues 0.60 beside CUBIC; a late start 1.96 beside Reno |
| One pacing rate divided among a link's subflows | Longer gaps |

The road figure hardly responds to any constant of the controller. What remains is spread over handshakes, the round trip
after each handover, packets that a handover drops, and the tail.

## Result on unseen seeds, from 5000000

Both controllers ran on the same transport and pool. The new one has 55 named constants in 1,240 lines.

| Time over the ideal, 500 roads | Modes | Two windows | Target |
|---|---|---|---|
| Median, p90, p99 | 1.095, 1.29, 1.74 | **1.054, 1.18, 1.59: missed** | 1.04, 1.12, 1.25 |
| `highway` | 1.083 | 1.044 | 1.05 |
| `rural`; `depot_departure` | 1.137; 1.124 | **1.074; 1.071: missed** | 1.05 |
| `carrier_proxy` | 1.162 | **1.092: missed** | 1.07 |

| Mean percent lost | All | `highway` | `rural` | `depot_departure` | `carrier_proxy` |
|---|---|---|---|---|---|
| Window full | 1.9 | 1.5 | 2.2 | 3.5 | 2.1 |
| Pacing or recovery | 0.8 | 0.6 | 1.0 | 0.9 | 1.3 |
| Sent twice, framing | 1.6 | 0.9 | 2.3 | 1.7 | 2.2 |
| Silent or reconnecting | 1.5 | 0.8 | 0.8 | 0.9 | 4.6 |
| Limit on a proxy's backlog | 1.0 | | | | 5.2 |
| Startup | 1.4 | 1.1 | 1.9 | 2.3 | 1.5 |
| Tail | 0.6 | 0.5 | 1.0 | 0.9 | 0.5 |

200 varied roads give 1.055, 1.21 and 1.75. The median RTT of other traffic on the LTE trace is 278 ms against 1,019.
That has a price: `driving` takes 31.1 s against 29.8, and misses its 29.0. Of its lost 4.7 s in one run, 2.5 are
bytes sent twice or framing, and 1.0 startup. `stripped_asymmetric` takes 22.6 s and misses its 22.0; 2.2 s are the tail.

**Fairness is no better overall.** It looked better on the tuning seeds (3 misses in 45 cells, against at least 7). On these the modes miss 7 of 51
cells, all too low, and the two windows 8:

| Cell | Share | Limit |
|---|---|---|
| Standard; stripped, CUBIC | 0.78; just under 0.80 | 0.8 |
| One BBR flow | 0.49 | 0.7 |
| Start 8 s late; volatile, CUBIC | 0.61; 0.50 | 0.7 |
| 20 ms queue with 8 ms of jitter: Reno, CUBIC | 1.89, 1.76 (modes: 1.05, 1.22) | 1.46, 1.37 |
| Policer with that jitter, Reno | 1.45 | 1.44 |

Seeds from 0 miss a partly different set, with 16 Reno flows (1.38) and the volatile cell beside BBR (3.32). Beside BBR in
a deep queue the truck now takes 2.7 shares instead of 0.74; one CUBIC flow takes 3.8. On real packets and a busy host,
the standard cell gave 1.28 (**missed**; worst run 3.61), 0.89 and 1.02.

## Open

- The share after startup is a prior, and most fairness misses are its slow convergence.
- `depot_departure` loses the most to a full window. One traced run was false contention on jittery Wi-Fi; the others were not traced.
- Three links of 17 kbit/s took 88 s for an ideal of 34, at the minimum window of two segments.
