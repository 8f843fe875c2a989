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
| The first fix below, unrefined | 1 to 200,000 | 2: one of P2, one of P5 |
| 348c117 | 1 to 200,000 | **0** |
| 3386531, after the change for volatile cells | 1 to 200,000 | **0** |
| 348c117 | 1,000,001 to 1,100,000, never run before | 2, both P2 (1049917, 1062538) |

A run of 200,000 takes about 44 CPU-minutes. No run showed a wrong byte, an attached forged join or an unsynced
commit. Every change of timing let a few other seeds fail, so the clean run shows less than the unseen seeds do:
the rate of pauses beyond 2 s fell from 1 in 10,000 to about 1 in 50,000. The last fixes:

| Seed | Cause | Fix |
|---|---|---|
| 140968, 206479 | After or during a rate comparison, the active connection advanced, so it looked healthy, but only with bytes that the other had delivered. | Near a comparison, 1 s without a commit counts as a stall. |
| 3279 | A plain standby behind an MTU black hole took over from a multipath connection that was merely suspect, and closed it. | A suspect multipath connection that has committed stays as a standby. |
| 25842 | Caused by the first fix: the comparison's duplicate took over, and was as stale. | During a comparison only a new connection may take over. |
| 5809 | Exposed by the first fix: two paths with MTU black holes took the upload from each other for 61 s, each before the other had recovered. The delay after unproductive takeovers applied to new connections but not to standbys. | It applies to both. |
| 406290 | After an outage, an old ACK ended the retransmission timeout. The answers to later probes were then ignored as evidence of loss, and 120 kB stayed in flight for 2.7 s. | Any answer that echoes a time after the timeout counts. |

Seeds 407009, 1049917 and 1062538 were fixed later; [failover-pauses.md](failover-pauses.md) has the causes. The failures of
each range below guided the next build. All are P2. From the third row on, the check of the first
seconds is stricter; * marks a seed that fails only that check.

| Build | Seeds | Failures |
|---|---|---|
| 9655c32 | 3,000,000 to 3,099,999 | 3035398, 3086863 |
| Before cbdac2f | 3,000,000 to 3,199,999 | 3036610, 3148346 |
| cbdac2f | 3,200,000 to 3,399,999 | 3286838*, 3299824*, 3300287 |
| b9cc9d6 | 3,400,000 to 3,499,999 | 3441335 |
| 1a38bd2 | 4,000,000 to 4,135,499 | 4008847* (open), 4083777*, 4086993*, 4135499 |
| 6184525 | 5,000,000 to 5,088,898 | 5088898 (open) |
| cef3acf | 6,000,000 to 6,299,999; no fix followed | 6083592, 6174403, 6262679, 6283249 |

The last range fails 1 seed in 75,000, against 4 in 200,000 unseen seeds for the first release. Those counts are too
small to show a change of the rate, although the check is now stricter. In all four seeds the only reliable path has an RTT of 700 ms:

| Seed | Gap when reported | Scenario | At 9655c32 |
|---|---|---|---|
| 6083592 | 2.02 s | The active path dies during a rate comparison, and the duplicate is behind | Passes the old check, with a gap of 2.3 s |
| 6174403 | 2.49 s | The active path trickles, and is suspected 1.5 s after its last record | The same failure |
| 6262679 | 2.47 s | Two paths fail, and the survivor has a 45 ms queue | The same failure |
| 6283249 | 5.11 s | The server loses power, and the new connection's TLS handshake takes 3.2 s on a survivor with a 21 ms queue | Passes |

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
