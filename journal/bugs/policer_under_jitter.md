# Under jitter, an upload takes most of a cell with a policer or a short queue (partly fixed)

**Found by.** The fairness study (RT18): `jitter_policer` beside CUBIC took 23 shares in seed 7000002. The test's limit of 10 shares per run had
been deleted. More seeds then showed `jitter_20_ms` above four shares in one run of fourteen.

**Causes.**

1. A policer is an overflow near the idle RTT. The RTT of the first overflow was the peak of the smoothed RTT, a maximum of noisy
   values. Its distance from the idle RTT looked like a queue, and the policer's losses counted as random.
2. A short queue that other flows keep full looks like a longer route. That verdict raised the RTT of a full queue by the same
   amount. The minimum RTT corrected itself within a round, but the other value never did, so every later loss counted as random.

**Fix.** The first overflow's RTT is the peak less 1.4 jitters. When the minimum RTT falls after a route change, the peak falls with it.

| Beside CUBIC, on seeds from 7200000, which guided no change | Above four shares, before | After |
|---|---|---|
| `jitter_policer`, 500 runs | 3, up to 15.4 | 1, with 6.6 |
| `jitter_20_ms`, 150 runs | 11, up to 11.3 | 1, with 5.6 |

The first row alone is weak evidence. The builds also differ in [their record size](pause_behind_long_records.md).

**The factor 1.4 is not a measured optimum.** The first choice was 2. Of twelve values from 1 to 3, only 1.25 and 1.4 passed all of the
single-seed tests that were checked; the others failed a volatile cell's test or a P2 seed (834 or 1783). On 30 other
seeds, 0 and 2 give the same median in the volatile cell, so those results are chance.

**Failed attempts.** An idle RTT from rounds of at least 8 samples still left a run of 7.5 shares. Two more jitters in the policer's margin
worked as well as the fix, but slowed a lone link with a 3 ms queue and 2 ms of jitter from 13.9 to 15.2 s.

**Cost.** That link takes 14.05 s.

**Tests.** `test_policer_is_recognized_after_a_handshake_with_little_jitter` and `PathSignalTest.ARevertedRouteChangeLeavesTheQueueAsDeepAsBefore`.
`test_rare_upload_under_jitter_takes_few_shares` is the expected failure for what remains.
