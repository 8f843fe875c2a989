# Three causes of pauses above 2 s, among them that of seed 1044

**Found by.** `haul stress transport` (RT14). Seed 1044 had begun to fail with the [collapse limit](pause_after_rate_collapse.md).

| Cause | Fix | Seed |
|---|---|---|
| Records of 16 KiB that were written at 2.3 Mbit/s take 2 s each once the link has fallen to 70 kbit/s | At most 8 KiB below 64 Mbit/s | 1044 |
| At an RTT of 700 ms, the only connection was replaced 0.9 s after its last ACK: after a stall timeout and a backoff | On a long link neither applies while every connection is silent | 70007656 |
| A blocking segment overtook an earlier hole, so a firewall that blocks after holes dropped it | It overtakes only while a SACK shows that data passes the hole | 588 |

The checker is unchanged. Of 24,000 seeds from 72000000, which guided no change, 33 failed before and 21 after, all on P2.
That includes the [changes for shallow queues](policer_under_jitter.md). Of seeds 1 to 3,000 only 835 still fails.

**Attempts.** The fragile set was 44 scenarios that had failed, eight runs each with other noise, rates and RTTs. Differences
below about 10 are weak evidence, which includes the second and third fix: each repairs one or two scenarios.

| Change | Failures of 352 | Median of the test's roads |
|---|---|---|
| None | 182 | 1.0575 |
| Records of 8 KiB | 137 | 1.0587 |
| Records of 4 KiB; of 2 KiB | 130; 111 | 1.0623 with 4 KiB, above the limit |
| The third fix | 174; 136 with 8 KiB | |
| With both: no stall timeout; no backoff; neither | 135; 134; 127 | |
| The tail loss probe repeats the first segment | 173 | |
| A collapse limit up to 240 kbit/s; from less even ACKs | 177; 172 | |
| A quarter of the pause before a blocking segment | 164; 131 with both fixes | |
| No MTU probes in a small window, an initial window of 16, a higher minimum rate, earlier silence, no outage allowance at the start | 179 to 184 | |
| With both: pacing at 80 kbit/s behind a queue of 1 s | 136 | |

**Cost.** Below 64 Mbit/s there are up to twice as many TLS records, which costs the roads 0.1%. With all changes, the median of the test's
roads is 1.057, against 1.058 before. On 300 roads from seed 7200000 it is 1.049 against 1.047, and p90 is 1.156 against 1.149.
With 50 trucks of 4 Mbit/s, three servers used 3, 1 and 6% more processor time in three alternating pairs of runs on a busy machine.

**Tests.** In `RandomRunTest`: `ACollapsedLinkDeliversEachRecordInTime`, `ASilentPlainConnectionOnALongPathIsReplacedInTime` and
`RetransmissionsPassAFirewallThatBlocksAfterAHole`.
