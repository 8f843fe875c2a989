# Shares of a cell outside their limits (open)

Recorded by the project's own measurements. No fix was attempted for these three.

| Defect | Cause | Test |
|---|---|---|
| About five of 51 simulated cells miss their limits | `../cell-share.md` | `test_upload_takes_one_share_of_a_cell`, an expected failure |
| Three stripped links take 1.36 shares on real packets | Unknown | None; `benchmarks/compare.py` on `stripped_shared_cell` |
| A stream listener's connections are not coupled | Each accepted connection creates its congestion group before TLS shows which stream it belongs to, and a controller cannot change its group | None |

The cell test is close to its limits: a change of the record size alone moved `1_flow` beside BBR between 0.51 and 0.58 (limit 0.52),
and `jitter_20_ms` beside CUBIC between 1.7 and 2.8 (limit about 2.2).
