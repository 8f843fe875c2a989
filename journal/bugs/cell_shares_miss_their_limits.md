# The share of a cell misses its limits on real packets and in six simulated cells (open)

**Found by.** `benchmarks/compare.py` (RT17: 1.36 shares in `stripped_shared_cell`) and the fairness study (RT19).

**On real packets.** Four sets of 12, 12, 10 and 28 runs on a busy machine had medians of 1.25, 1.36, 1.14 and 1.07, with single runs from
0.65 to 3.54. Stripping is not the cause: `shared_cell_cubic`, alternating with the first set, took 1.25 too. Traces showed the three
plain connections coupled in 80 to 99% of their rounds.

**Cause.** The start decides the share. In the worst traced run, the loss windows left slow start with over half of the cell, and CUBIC did not
converge within the upload. The measurements that should limit them are noisy: one gave a share of 0.00 for a window of 209 segments.

**Failed attempt.** Coupled links often measure at the same moment, which uses up both initial measurements at once. Counting those as one gave
1.04 on 28 real runs, but nine simulated cells missed. With an initial ratio of 0.33 to compensate, 28 alternating runs gave 1.16 against
1.07 without the change. It was removed.

**In the simulation.** Six of 51 cells miss, before and after the [last change](policer_under_jitter.md), but not the same six. One BBR flow (0.56),
16 CUBIC flows (1.52) and a volatile cell beside BBR (3.13) are in both. Ten seeds are few: one BBR flow leaves 0.67 on 30 others. No
change was tried for these cells. On the seeds from 7000000, seven cells miss, against five in 0.2.0. The test is close to its limits: a
change of the record size alone moved one BBR flow between 0.51 and 0.58, and `jitter_20_ms` beside CUBIC between 1.7 and 2.8.

**Tests.** The expected failures `test_stripped_links_take_one_share_on_real_packets` and `test_upload_takes_one_share_of_a_cell`.
