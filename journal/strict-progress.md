# P2 under the strict check

P2 allows a pause of 2 s while any path works. The lenient check failed 82 of 100,000 seeds of `haul stress transport`.
The strict one (`verifiers.md`) failed about 175 of 40,000 on the same code. All figures are from the simulation.

## Method

A failure at this rate is chaotic: any change repairs some seeds and breaks others, so a repaired seed proves nothing.
Each mechanism was therefore measured on a *fragile set*: the scenarios of about 280 seeds that had failed once, each
run with 8 to 16 other seeds for its random loss and jitter. About one run in nine fails, in 30 s on 8 cores, with a
standard deviation of about 15. Differences below 30 are weak evidence. Fresh seeds then gave the real rate.

## Causes and mechanisms

At an RTT of 700 ms, 2 s hold the detection of a failure, one copy and one retransmission. Most causes spent one more round trip.

| Cause | Mechanism | Failures |
|---|---|---|
| The bytes that block the receiver waited behind later ones for a congestion window, or were dropped again by the queue that had dropped them | The first 20 KiB above the DATA_ACK go first and beyond the window; on a long path after a pause that drains the queue | 175, then 128 of 40,000. Fragile set: 263; 294 without the priority, 286 without the pause |
| A link that could not join began its plain connection only after that was known | The pool owns a plain handshake beside the race, and suspends its third ACK. A link too long to reconnect keeps a plain standby | 102 |
| The check demanded the impossible after a NAT rebinding, a portal's return, a reset SYN and a reset after a rewrite | The check was corrected, on an independent review | 82 |
| Replacements backed off although no connection worked | The backoff applies only while another connection works | 48, on the seeds that guided this |
| A connection counted as healthy while it delivered only bytes above the gap | It is stalled while it holds the prefix and that does not move | Fragile set: 210; 224 without |
| Stalls were noticed after 800 ms | 600 ms | Fragile set: 263, then 247; 244 with 400 ms |
| Without SACK or timestamps, a link that fell to 50 kbit/s filled with retransmissions of one segment, whose duplicate ACKs caused the next ones (stream seed 12812139, P5) | That timeout grows with each retransmission | The stream ends |

## Tried and removed

| Idea | Result |
|---|---|
| Pace every retransmission | No fewer failures. Mean of `rural` 1.136 against 1.112; `asymmetric` 19.40 s against 19.08 |
| Without SACK, count the whole flight as lost after a silence | 640 against 630 of 3,920, and outliers on roads |
| A longer pause after a repeated loss | 213 against 210 |
| Close a stalled connection earlier; a second standby on long plain links | No gain |
| Retransmit the blocking range by a timer, 200 ms after its ACK is due | 338 to 382 in four variants, against 374 of 2,790 |
| TLS records of 4 or 8 KiB | 181 and 196 against 210. Not taken, since every upload would pay in CPU time and overhead |
| A shorter silence timeout after the handshake | Healthy paths got further subflows |

The standby first took `fast_path_loss` from 25.9 to 29.1 s. A connection whose receipts were late looked stalled, although
another connection's receipts covered its bytes. Those now count as its delivery: 25.8 s.

## A collapse to 60 to 90 kbit/s

Once the check no longer excused the truck's own queue, 25 of seeds 1 to 16,000 failed. Many have a link of several Mbit/s that
collapses in its first second. A record of 16 KiB then takes about 2 s, the loss window halves only once per round trip of
several seconds, and twenty retransmissions at the old pacing rate are lost in the same queue. Failures of 1,104 runs on
a fragile set that stresses these scenarios:

| Change | Failures | Cost |
|---|---|---|
| None | 402 | |
| A: records of at most 1/64 of the delivered bytes, from 4 KiB | 334 | More records in each connection's first MiB; one failover test paused for 2.1 s |
| B: two late ACKs, 60 ms apart, reset both windows | 398 | |
| C: one window per latest RTT behind a queue of 400 ms | 357 | With A, both tests of the share of a volatile cell fail |
| A and B | 294 | |
| A and C (700 ms) | 290 | As C |
| All three, and a smaller first window for a link's second connection | 277 | Shares of 0.14 and 0.24 in a volatile cell, where sparse, late ACKs are normal; `rural` 1.081 against 1.073 |

None was kept. B helps only together with A, so trying one change at a time hides it. B and C need a signal that separates
a collapse from competitors; the classifiers of contention did not. Some constants let two of the three failing seeds below
3,000 (588, 835, 2340) pass, but which two was chance. A is the next step to try, with its cost in server CPU measured.

## What remains

At 8406b12, 527 of 300,000 fresh seeds fail, all on P2; they were not classified. Seeds 588, 835 and 2340 are expected failures
in `tests/test_stress.py`.

Before that change of the check, 43 of 48,000 fresh seeds failed. Of those examined, about a third were a flight that was sent just before the rate fell or
the RTT jumped, after which one 16 KiB record takes too long. A quarter had only a 700 ms path that often rewrites bytes, so
that each reconnection costs 2.45 s. The others had repeated NAT rebindings during handshakes, or a firewall that blocks
after a hole or a returning portal at 700 ms. Not tried: records whose size follows the rate's variance, and redundant
transmission of the blocking range.
