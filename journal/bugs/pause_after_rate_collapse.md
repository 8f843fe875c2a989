# Pauses of more than 2 s after a link's rate collapses (partly fixed)

Found by `haul stress transport`; `../strict-progress.md` classifies the failures. All figures are simulated.

**Causes.** Both windows react once per round trip, which takes up to 30 s behind the queue of a collapsed link. Meanwhile
retransmissions left at the old pacing rate, the blocking range bypassed the window, and needless timeouts hid every RTT sample.
Separately, a replacement after an early NAT rebinding reused the spare handshake, whose mapping was lost too.

**Fix.** `CollapseLimiter` takes the rate from the spacing of three ACKs and caps the link's window and pacing. While it does, the
timers allow for the queue and nothing bypasses the window. Below an RTT of 250 ms, a stalled connection discards its link's spare.
The checker is unchanged.

| Measure | Before | After |
|---|---|---|
| Failing seeds of 8,000 from 46000000, which guided no change | 22 | 12, one of them new |
| Failing seeds of 1 to 3,000 with `--literal` | 12 | 11 |
| Failing seeds of 1 to 3,000 | 588, 835, 2340 | 588, 835, **1044** |
| Median of the test's 100 roads | 1.054 | 1.058 |
| Cells that miss in the test | not measured | 6 of 51 |

Seed 1044 was new; it failed only with `--literal` before, and was [fixed later](pause_behind_long_records.md), as was 588.
Of the 25 example seeds in `../strict-progress.md`, six are known to pass.

**Failed attempts.** The fragile set was 96 scenarios that had failed, four runs each with other noise; 279 of 384 failed at first.

| Attempt | Result |
|---|---|
| The limit up to 480 kbit/s, from any two spread ACKs | 137 of 384 in the first 30 s, but 0.2 to 0.3 shares of a volatile cell |
| Records of 4 to 8 KiB on a young connection | A fifth to a quarter fewer failures. Each of about ten variants broke a test that is near its limit, and not the same one |
| No pause before a copy that fits the window | 107 against 118, but seeds 113 and 1103 failed |

**Open.** An initial window of 50 kB on a link that is slow from the start, a collapse during an outage, after which no ACKs
show the rate before a whole flight is repeated (seed 835), proxies without SACK, handshakes at 700 ms and `block_after_hole` with loss.
In three traces, repeated losses were also taken for an MTU black hole, and the smaller segments slowed the recovery.
About 1 schedule in 1,100 fails. [TLS streams](tls_stream_pauses.md) have a file of their own.

**Tests.** `CollapseLimiterTest` and `RandomRunTest.SeedsWithACollapseOrAnEarlyRebindingKeepThePromises`. Expected failures:
`KNOWN_P2_FAILURE_SEEDS` and `test_rare_transport_seed_does_not_pause` in `tests/test_stress.py`.
