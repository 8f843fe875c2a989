# One share of a cell

`two-window-controller.md` left 8 of 51 cells outside their limits. With 40 seeds per cell, single runs deviate by 0.3 in the
logarithm of the share, so a median of ten misses a limit of 20% by chance alone now and then. The measure here is the
*expected number of misses* for ten seeds, by resampling: 9.8 at the start, among 38 cells. Seeds from 100 and 20000 guided
the work.

| Fault | Change | Alone |
|---|---|---|
| With many flows, the delay window exceeded a share | It is off while a measured share is below one half and the queue stands | 16 Reno flows 1.55 to 1.21, 8 BBR flows 1.38 to 1.07; 9.8 misses to 7.4 |
| Paced packets evade the losses of bursts that jitter causes | No pacing under contention | 20 ms queue with jitter 1.61 to 1.26 |
| After each verification of a policer, light loss counted as random, and the truck took the cell | Half an overflow's losses confirm it | -18% in that cell |
| CUBIC's curve did not advance during stalls | It follows the clock | Volatile cell 0.68 to 0.75 |
| Linux's Reno flows all lose at each overflow, and the truck often did not: 1.3 on real packets, 0.95 simulated | An RTT that falls by a quarter from that of the last loss costs 15% | Real packets 1.33 to 1.10; simulated 1.02 to 0.90 |
| One distorted measurement cut the window to a segment | A minority needs two | Cell with stalls 0.67 to 0.85 |
| On a slow link, one packet's time looked like other flows | The measurement subtracts the ACK interval | Seed 5155 no longer keeps a queue of 1.2 s |
| Under jitter, 15% of seeds never recognised a policer, and took 30 to 40 shares; the median hid it | The threshold covers twice the mean jitter, and scattered loss starts contention | 1 of 120 seeds above 4 shares, but 1 of 20 unseen ones took 23; a 3 ms queue with 2 ms of jitter 14.9 to 17.5 s |

A regression over 16,416 runs with 13 random parameters chose the rest: CUBIC's decrease of 0.7, an earlier end of slow start
and a lower first share.

| Design that failed | Result |
|---|---|
| A small decrease at every overflow that the RTT shows, to remove the chance in who loses | Deviation 0.25 to 0.27 against 0.27; 8 CUBIC flows 1.39 |
| A full decrease at a missed overflow | Real and simulated agree, at 0.7 |
| Halving after an early loss | 9.3 misses |
| A decrease of 0.75 with slower growth | 8 CUBIC flows 1.68 |
| Measuring the share throughout slow start | Late start 1.75 to 1.60, but one modem beside CUBIC 0.69 |
| A minority verdict that lasts 3 s whatever the queue does | Road mean +0.003 |
| Limiting the window at a loss to twice the delivered bytes | A 50 kbit/s link took 1.32 |

About 5 expected misses remain, and 5 of 51 cells missed on unseen seeds. On real packets, three plain connections take 1.36
shares (0.69 to 2.19) against a simulated 0.95; the cause is not known. An upload of 28 s sees four or five overflows, so its start decides much of its share, and the
truck cannot count the other flows.

To stay at 60 constants, these were removed without a measurable effect: the minimum target delay, a second queue fraction,
the urgent measurement interval, and three factors that are now 1.
