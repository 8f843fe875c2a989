# A slow link carried copies of data that the server already held

**Found by.** `haul stress transport --seed 41015470` and `--seed 113`, after unrelated changes had shifted their schedules. All figures are simulated.

**Seed 41015470: obsolete copies.** One link collapses to 90 kbit/s, and the other loses its downlink but still delivers data. During its recovery the
slow subflow enqueued overdue copies, which waited behind its retransmissions. At 8.79 s the DATA_ACK advanced by 86 kB, past all of them.
The subflow still sent those copies for 1 s, and the next TLS record took the other second.

**Seed 113: SACKed data.** The only link collapses to 260 kbit/s, and its subflow is reset with about 90 kB SACKed above two gaps. The new subflow reinjected
from the lowest offset, so 33 kB that the server held preceded the first missing byte. A plain connection sent the same ranges, and the useful segment arrived after 3 s.

**Fix.** A subflow discards its unsent copies below the DATA_ACK. A closed subflow's SACKed data is reinjected only if the DATA_ACK stops at it.

| Measure | Before | After |
|---|---|---|
| Seed 41015470: the longest delivery gap | 2.11 s | 1.19 s |
| Seed 113: the longest delivery gap, and the upload's duration | 4.27 s, 54.6 s | 2.83 s, 49.3 s |
| Failing seeds of 3,000 from 130000000, which guided no change | 3 | The same 3 |
| Failing seeds of 12,000 from 131000000 | 9 | The same 9 |

Each change alone fixes its seed, and only that one. Both causes are too rare to change the failure rate.
Release 0.2.1 fails 10 of those 12,000 seeds, so the recent reductions of keepalives, receipts and ACKs show no effect on it, and none was reverted.

The remaining gap of seed 113 starts while the collapse has filled the queue. It ends about 1.4 s after the link works again, and the seed passes with `--literal` too.

**Cost.** Linux discards SACKed data with its subflow, and now gets it one round trip later. That was not measured.

**Open.** Only copies at the end of the queue can be discarded, since each mapping's checksum covers its subflow sequence number.
In seed 113 the new subflow still sends 140 kB within 250 ms: the link keeps its window from before the collapse, and 260 kbit/s is above the collapse limit.

**Tests.** `SenderTest.DiscardsOnlyUnsentCopiesBelowTheDataAck`, `ScriptTest.ReinjectsSackedDataOnlyIfTheDataAckStopsAtIt`, and both seeds in `RandomRunTest`.
