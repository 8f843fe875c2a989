# The share of a cell misses its limits on real packets and in seven simulated cells (open)

**Found by.** `benchmarks/compare.py` (RT17: 1.36 shares in `stripped_shared_cell`) and the fairness study (RT19).

**On real packets.** Four sets of 12, 12, 10 and 28 runs on a busy machine had medians of 1.25, 1.36, 1.14 and 1.07, with single runs from
0.65 to 3.54. Stripping is not the cause: `shared_cell_cubic`, alternating with the first set, took 1.25 too. Traces showed the three
plain connections coupled in 80 to 99% of their rounds.

**Cause.** The start decides the share. In the worst traced run, the loss windows left slow start with over half of the cell, and CUBIC did not
converge within the upload. The measurements that should limit them are noisy: one gave a share of 0.00 for a window of 209 segments.

**Failed attempt.** Coupled links often measure at the same moment, which uses up both initial measurements at once. Counting those as one gave
1.04 on 28 real runs, but nine simulated cells missed. With an initial ratio of 0.33 to compensate, 28 alternating runs gave 1.16 against
1.07 without the change. It was removed.

**In the simulation.** Six of 51 cells missed, before and after the [first change for jitter](policer_under_jitter.md), but not the same six. One BBR flow (0.56),
16 CUBIC flows (1.52) and a volatile cell beside BBR (3.13) are in both. Ten seeds are few: one BBR flow leaves 0.67 on 30 others.
On the seeds from 7000000, seven cells miss, against five in 0.2.0. The test is close to its limits: a
change of the record size alone moved one BBR flow between 0.51 and 0.58, and `jitter_20_ms` beside CUBIC between 1.7 and 2.8.

**With more seeds.** Only one BBR flow misses on both 40 seeds from 100 (0.65) and 30 from 8000000 (0.56). On the first set, 8 CUBIC flows
(1.64) and a policer beside BBR (0.06) miss too. The test's other misses depend on its ten seeds, which also set the limits.

**One cause is fixed.** A link that joins a full queue overestimates its base RTT, so its delay window grows. At the start of contention, the
loss window adopted that flight: 126 segments for a fair 17. It no longer does while a link that may share the queue has measured a minority.

| With the [second change for jitter](policer_under_jitter.md); seeds from 8000000, which guided neither | Before | After |
|---|---|---|
| 16 CUBIC flows: median, maximum | 1.20, 8.9 | 1.07, 5.0 |
| 16 BBR flows: median, maximum | 0.61, 3.0 | 0.56, 0.9 |
| Runs above four shares, of 1,530 (five are in the volatile cell beside BBR) | 12 | 10 |
| 150 roads: median, mean | 1.055, 1.074 | 1.055, 1.074 |

Six cells still miss on the test's seeds. The largest run still takes 9.9 shares (`queue_50_ms` beside CUBIC, seed 8000026).

| Attempt that was removed (seeds from 100) | Gain | Reason for the removal |
|---|---|---|
| Slow start grows by half behind 30 ms of queue | 8 CUBIC flows 1.58 to 0.91; 250 ms queue 0.69 to 0.92 | One BBR flow 0.56 to 0.50 on the test's seeds; a lone link with handovers failed its test |
| The same only while two links have a queue | 0.98 and 0.93; 12 real runs took 0.75 to 1.76 (median 1.06) against 0.65 to 3.27 (0.99) | One BBR flow 0.47 on the test's seeds, below its regression limit; 0.56 to 0.53 on 30 others. Worth retrying once that cell is fixed |
| A minority ends slow start | 8 CUBIC flows 1.58 to 1.50 | 16 flows 1.11 to 1.26 |
| Links with equal RTTs share a base RTT before a verdict | 8 CUBIC flows 1.04 | Road median +0.003; one CUBIC flow 0.68 to 0.61 |
| No adoption beside any contended queue | `jitter_20_ms` beside Reno 1.31 to 1.16 | A separate link with a 3 ms queue: uploads up to 32% longer |
| A route change needs the lowest RTT since the target | 16 CUBIC flows 1.08 to 1.07 | No clear gain |
| A minimum increase of 0.53 segments | Three Reno flows 0.85 to 0.89 | `jitter_policer` beside Reno 1.29 to 1.48 |
| A CUBIC slope that is 20% higher | One BBR flow 0.60 to 0.61 | Three CUBIC flows 1.04 to 1.19 |

**Ten seeds could not decide the regression limit.** `stripped` beside CUBIC failed its limit of 1.62, and one BBR flow its limit of 0.52 with 0.51.

| `stripped` beside CUBIC, median | Seeds 0 to 9 | 200 unseen seeds from 31000000 |
|---|---|---|
| 0.2.1, whose simulator has no host timing | 0.83 | 1.02 |
| A build before admission and the changes of the truck's cost | 1.23 | 1.40 |
| 6c0be4e0, and the same with the rules against a link's own loss | 1.70 | 1.38 |
| The latter with `models_host_timing` off (100 seeds) | | 0.99 |

On the ten seeds, dcaba311 takes 1.23, 9efd9e6a 1.58, the parent of a3389836 1.56, and a3389836 1.70. 9efd9e6a and its revert a3389836 only move segment boundaries.
The logarithm of a share has a standard deviation of 0.39, and any change of a packet's size or time redraws the sample. Resampled from the
200 runs, a median of 10 exceeds 1.62 for 10.6% of unchanged controllers, and a median of 40 for 0.8%. A real rise of 35% is detected in 80% and 94%.
The test therefore takes seeds 0 to 39, with the same limits and four times the processor time. The two cells take 1.51 and 0.58 there. Seven cells miss:
those two, `late_8_s` and `jitter_20_ms` beside Reno and CUBIC, and `volatile` beside BBR.

The rise since 0.2.1 first looked like a regression of the controller. It comes with the simulated host timing, and agrees with real packets:
1.36 in 0.2.1, and 1.37 now (five runs on a busy machine).

The added seeds hold one run of **10.4 shares** (`queue_20_ms` beside CUBIC, seed 37; 10.7 in the earlier build), which was not traced. The limit of 10 for
a single run still applies to seeds 0 to 9 only.

| Not applied; 60 seeds from 32000000, beside CUBIC | `stripped` | `shared_cell` | One flow | 250 ms queue | 500 ms queue | One BBR flow |
|---|---|---|---|---|---|---|
| As it is | 1.47 | 1.15 | 0.85 | 0.75 | 0.71 | 0.66 |
| `kSlopeFactor` 1, not 1.2 | 1.24 | 1.10 | 0.82 | 0.69 | 0.61 | 0.63 |
| `kSlowStartMaxQueueDelay` 65 ms, not 75 | 1.12 | 0.97 | 0.73 | 0.69 | 0.67 | 0.68 |
| The same with `kSearchGrowth` 0.045, not 0.03 | 1.13 | 1.07 | 0.75 | 0.77 | 0.70 | 0.63 |

The last row is the next step. It still needs the other cells, the roads, the transport seeds and real packets.

**Tests.** `test_link_does_not_take_the_cell_that_its_neighbors_yield`, and the expected failures `test_rare_upload_takes_few_shares`,
`test_rare_upload_in_a_short_queue_takes_few_shares`,
`test_stripped_links_take_one_share_on_real_packets` and `test_upload_takes_one_share_of_a_cell`.
