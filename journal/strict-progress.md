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

At 8406b12, 527 of 300,000 fresh seeds fail, all on P2; the next section classifies a sample. Seeds 588, 835 and 2340 are expected failures
in `tests/test_stress.py`.

Before that change of the check, 43 of 48,000 fresh seeds failed. Of those examined, about a third were a flight that was sent just before the rate fell or
the RTT jumped, after which one 16 KiB record takes too long. A quarter had only a 700 ms path that often rewrites bytes, so
that each reconnection costs 2.45 s. The others had repeated NAT rebindings during handshakes, or a firewall that blocks
after a hole or a returning portal at 700 ms. Not tried: records whose size follows the rate's variance, and redundant
transmission of the blocking range.

## Classification of the remaining failures

At 2fdc293, `haul stress transport --seed 41000000 --count 25000` fails 52 seeds, all on P2. Progress resumes a median of 0.37 s
after the check's deadline: within 0.3 s in 23 seeds, after more than 2 s in 7, and after 15 s at worst.

Each seed was traced on the path that the check names: its rate, queue delay and drops, and the truck's packets by connection.
The classes are model-labelled from those traces, one per seed. The last two columns are reasoned; no such client was built.

| Class | Seeds | Examples | Can a client meet P2? | Mechanism |
|---|---|---|---|---|
| 1. The link has fallen to 50 to 420 kbit/s, and the truck overflows its queue | 17 | 41003824, 41011097, 41015470 | Yes | Limit each link's bytes in flight to its recent delivery rate, over all its connections, retransmissions and copies |
| 2. A link of 50 to 250 kbit/s drops nothing, but holds a queue of 1.3 to 27 s | 16 | 41001654, 41005508, 41003916 | Yes, since the check excuses the queue that was unavoidable | The same limit; a new connection starts from the link's rate; short records |
| 3. A link of 80 to 140 kbit/s with a proxy without SACK | 3 | 41008563, 41010343, 41017715 | Probably | The same limit, so that the queue causes no loss or timeout |
| 4. Two connections share 55 kbit/s with a short queue; under 10 ms late | 1 | 41013536 | Yes | Only one connection sends on such a link |
| 5. The RTT jumps to 340 to 720 ms, and the window is small for it | 3 | 41001199, 41002712, 41018635 | Yes | Records that fit one window; all three pass with 4 KiB |
| 6. A NAT rebinds or starts during the first handshakes | 3 | 41010814, 41016357, 41023283 | Yes; marginal in the last, whose RTT also jumps | Reconnect once the first flight is unanswered for two or three RTTs. The truck does so only at 1.6 to 1.8 s, at an RTT under 180 ms |
| 7. The fast path fails at 0.5 s, while a 700 ms path is in its handshakes | 2 | 41001549, 41012281 | Yes | Put the blocking range into the first flight. In the first seed, 30 kB leave at 1.4 s without progress, which comes from 1 kB sent at 2.3 s |
| 8. The network ends the connection at an RTT of 440 to 890 ms; at most 0.23 s late | 4 | 41002404, 41003304, 41014793, 41019782 | Within the check's allowance for handshakes, yes; within 2 s, not at 700 ms | A plain SYN at the first sign of the failure, a queue that does not drop or delay it, and a short first record |
| 9. `block_after_hole` with random loss | 3 | 41009194, 41002347, 41016861 | At 177 ms, yes. Doubtful in the last two, with 700 ms and 3 to 4% loss, where the path hardly meets P2's definition | Retransmit everything after the hole at once, and copy the blocking range to a second connection |

Classes 1 to 4 are 37 of the 52, and include six of the seven that are over 2 s late. By their scenarios, seeds 835 and 2340
belong to them too, and 588 to class 9. The traces show three ways in which the truck fills a slow link:

- **Bursts long after the collapse.** 41003824 sends 116 kB in 0.64 s into 97 kbit/s, 2.8 s after the rate fell.
- **First flights.** New connections send 49 kB in 0.33 s into 109 kbit/s in 41003916, and 57 kB into 88 kbit/s in 41012450.
- **Replacements behind the same queue.** The truck repeats a SYN about every 0.2 s, and resets the answers because it has
  abandoned the attempt by then (41001654, 41020671). A link that still acknowledges bytes at its full rate needs no replacement.

Record size alone is not the remedy. With `kMaxRecordRangeSize` at 4 KiB, 35 of the 52 still fail, and 33 at 2 KiB. At 15,000
bytes, which only perturbs the schedule, 43 do. Seeds that would newly fail were not counted. So the limit per link comes
before change A above. Like B and C, it must be measured against the shares of a volatile cell. Classes 6 and 7 need no change of
the congestion control.
