# Some depots are slower than with `bbr`, and transport seed 1783 pauses (open)

**Depots.** 9 of 100 simulated depots and 3 of 200 arrivals take over 1.05 times as long as with `bbr`; see
[expiring-verdicts.md](../expiring-verdicts.md). `generate_workloads.py --scenario crowded_wifi --first-seed 9000073` writes the worst. None was traced.
The differential test's 60 seeds pass. The expected failure is `test_rare_depot_is_as_fast_as_with_bbr`.

**Seed 1783.** `haul stress transport --seed 1783` makes no progress for over 2 s since the controller's revision. It passed before, but
[only with some values of a constant](policer_under_jitter.md). The cause was not traced. Of 20,000 other seeds, 19 fail against 22.
It is an expected failure in `tests/test_stress.py`.
