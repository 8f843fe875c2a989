# A policer under jitter is not recognized, and the upload took 23 shares (open)

Found by the fairness study: `jitter_policer` beside CUBIC, seed 7000002. The test's limit of 10 shares per run had been deleted.

**Cause.** A policer is an overflow near the idle RTT, and the margin is twice the idle RTT's distance from the minimum. The idle
RTT was the lowest mean of any round, including the handshake's round of one sample. If that sample had little jitter, the margin
vanished for good, and the policer's losses counted as random.

**Failed attempt.** The idle RTT came from rounds of at least 8 samples, at most twice the jitter above the old value. No run of
60 then exceeded 3.5 shares, but `jitter_20_ms` beside CUBIC took 2.12 shares, beyond its test's limit of 2.08, so it was removed.
That cell also moves this much under unrelated changes; the next step is to compare both on more seeds.

**Test.** `test_policer_is_recognized_after_a_handshake_with_little_jitter`, an expected failure. The limit of 10 shares applies again
to every run of `test_upload_takes_one_share_of_a_cell`.
