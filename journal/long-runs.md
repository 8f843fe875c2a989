# Long runs

All on an AMD EPYC with 32 vCPUs under KVM, shared with other load.

## Transport seeds

`haul stress transport --count 200000`. The transport was being tuned during these runs, and the failures of each
were fixed before the next. See [checker-findings.md](checker-findings.md) for the causes.

| Build | Seeds | Failures |
|---|---|---|
| LIA as the default | 1 to 2,000 | 3: two of P2, one of P5 |
| 2cd9048 | 72,000 to 200,000 | 13, all P2 |
| After the fixes for invalid SACK blocks and shallow queues | 1 to 200,000 | 8, all P2 |
| After 8bd30e1 | 1 to 200,000 | 3: two of P2, and one error of the P5 monitor |
| 5b58004 | 1 to 200,000 | 3, all P2 |
| 8500334 | 1 to 200,000 | The same 3 |
| 16f16ee | 1 to 200,000 | 2, both P2 |

The last run took 3 min 36 s in 16 jobs, and 44 CPU-minutes. **The goal of 200,000 clean seeds is missed.** No run
showed a wrong byte, an attached forged join, an unsynced commit or a silent stall. The remaining failures are
pauses beyond 2 s; a run stops at the violation, so their full length is not known:

| Seed at 16f16ee | Scenario |
|---|---|
| 3279 | After a server restart the client leaves a working multipath connection for a plain one, on a path with an MTU black hole |
| 140968 | The client has moved to a plain connection whose path slowed to 0.15 Mbit/s, and does not move back in time |

The failing seeds of one run mostly passed after their fix, and every change of timing let a few others fail.
The rate fell from 1 in 10,000 to 1 in 100,000, on the seeds that the fixes were made for; of the 20,000 seeds
from 200,000 on, 206479 also fails. All three remaining pauses follow a move to a plain connection that then
stalls: the choice between connections has no hard deadline that overrides it.

## Cluster seeds

| Build | Seeds | Failures |
|---|---|---|
| Before a1dad9f | 1 to 200 | 17: no progress after the faults (16), a missing copy (1) |
| Before 7490315 | 61 to 3,060 | 3: no progress after the faults |
| aec490d | 3,001 to 7,000 | 0 |
| c4182f0 | 1 to 6,000 | 0 |
| 8500334 | 10,001 to 11,000 | 0 |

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
| `connection` | c7c9095 | 163,269 | 5,927 | 0 |
| `middlebox` | c7c9095 | 1,276,785 | 2,564 | 0 |
| `store_index` | c7c9095 | 1,483,882 | 2,540 | 0 |
| `store_recovery` | c7c9095 | 239,327 | 3,869 | 0 |
| `tls` | c7c9095 | 152,218 | 1,094 | 0 |
| `upload_message` | c7c9095 | 12,855,728 | 787 | 0 |
| `upload_session` | c7c9095 | 96,964 | 1,911 | 0 |

The machine was oversubscribed, so a fuzzer got about a third of a core. The session and connection fuzzers run a
handshake or a transfer per input and reach only 50 to 130 inputs a second; they have explored the least.

## Real processes

`tests/test_cluster_faults.py` with `HAUL_FAULT_SEED` 2 to 6 and `HAUL_FAULT_COUNT=25`, at 768c1cd: 54 test runs,
no violation.
All 13 tests also passed at 2d752de with the default settings.
