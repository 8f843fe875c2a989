# Long runs

All on an AMD EPYC with 32 vCPUs under KVM, shared with other load.

## Transport seeds

`haul stress transport --count 200000`. The transport was being tuned during these runs, and the failures of each
were fixed before the next. See [checker_findings.md](checker_findings.md) for the causes.

| Build | Seeds | Failures |
|---|---|---|
| LIA as the default | 1 to 2,000 | 3: two of P2, one of P5 |
| 2cd9048 | 72,000 to 200,000 | 13, all P2 |
| After the fixes for invalid SACK blocks and shallow queues | 1 to 200,000 | 8, all P2 |

## Cluster seeds

| Build | Seeds | Failures |
|---|---|---|
| Before a1dad9f | 1 to 200 | 17: no progress after the faults (16), a missing copy (1) |
| Before 7490315 | 61 to 3,060 | 3: no progress after the faults |
| aec490d | 3,001 to 7,000 | 0 |

## Fuzzers

`scripts/fuzz.sh 1800`: 30 minutes of wall time each, under ASan and UBSan, at a low priority.

| Fuzzer | Commit | Inputs | Edges covered | Findings |
|---|---|---|---|---|
| `admin_message` | 824d295 | 10,090,228 | 1,025 | 0 |
| `cluster_map` | 824d295 | 4,233,965 | 2,391 | 0 |
| `history` | 824d295 | 2,955,202 | 2,328 | 0 |
| `peer_message` | 824d295 | 18,320,888 | 1,102 | 0 |
| `segment` | 824d295 | 81,101,522 | 430 | 0 |
| `server_settings` | 824d295 | 3,062,798 | 836 | 0 |
| `workload` | 824d295 | 6,100,951 | 3,046 | 0 |

## Real processes

`tests/test_cluster_faults.py` with `HAUL_FAULT_SEED` 2 to 6 and `HAUL_FAULT_COUNT=25`, at 768c1cd: 54 test runs,
no violation.
