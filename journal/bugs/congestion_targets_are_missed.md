# Some depots are slower than with `bbr` (open)

**Depots.** 9 of 100 simulated depots and 3 of 200 arrivals take over 1.05 times as long as with `bbr`; see
[expiring-verdicts.md](../expiring-verdicts.md). `generate_workloads.py --scenario crowded_wifi --first-seed 9000073` writes the worst. None was traced.
The differential test's 60 seeds pass. The expected failure is `test_rare_depot_is_as_fast_as_with_bbr`.

Transport seed 1783, which first failed with that revision, had [another cause](split_partial_ack_stalls_recovery.md).
