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

## What remains

`docs/performance.md` has the current rate.

Of an earlier sample of 43 failures in 48,000 seeds, about a third were a flight that was sent just before the rate fell or
the RTT jumped, after which one 16 KiB record takes too long. A quarter had only a 700 ms path that often rewrites bytes, so
that each reconnection costs 2.45 s. The others had repeated NAT rebindings during handshakes, or a firewall that blocks
after a hole or a returning portal at 700 ms. Not tried: records whose size follows the rate's variance, and redundant
transmission of the blocking range.
