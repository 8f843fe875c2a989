# Pauses after the loss of a path

Superseded by [strict-progress.md](strict-progress.md).

## Problem

P2 allows 2 s. Three misses were known: about 1 random seed in 50,000; 3 s when the first path dies before
a 700 ms path has connected; and 3.1 s on a path that drops merged segments.

Figures are from the simulation, where one seed is one exact run. "Before" is 9655c32.

## Finding the rare cases

At 1 in 50,000, a failure costs minutes of search. Two biased generators, both temporary, found more:

| Generator | Before | After |
|---|---|---|
| The random scenarios, with 35% more paths at 700 ms and 30% more that strip options | 16 of 20,000 fail | 3 of 40,000 other seeds, under the stricter check below (before the last three fixes) |
| 2,500 two-path workloads with round numbers: one path fails, trickles, has an MTU black hole, blocks after a hole, or has a proxy before a policer | 275 gaps above 2 s, the longest 7.45 s | 127, the longest 2.96 s; 5% less time |

The second takes 9 s per build and was the better tool. Running it with one mechanism removed also gave each
mechanism's test in `failover_test.cc`. Nearly all of its 127 involve a 700 ms path; most fail in the first
moments, where the next section's bound applies, or have the proxy.

## The first moments

A path that cannot join needs its own connection. In round trips from its SYN:

| Step | Round trips |
|---|---|
| TCP | 1 |
| TLS | 2 |
| `Open` leaves with the client's Finished, and `Opened` gives the resume offset | 3 |
| The first data arrives | 3.5 |

That is 2.45 s at 700 ms, if the SYN leaves at the start. It left only after the join had been refused, or 0.4 s after
the failure.

| Option | First data at 700 ms | Cost |
|---|---|---|
| Before | 3.2 s or later | |
| A standby after 250 ms without an answer (not built) | 2.7 s, calculated | SYNs on every dead interface, and a timer |
| **Continue the handshake that lost the race** | 2.45 s plus the first record | One further handshake if that path has an RTT of 350 ms or more |
| Send data with `Open`, from the last known offset (not built) | 1.75 s at best | The bytes in flight at the failure exceed an initial window, so the first flight would usually be saved bytes |

The late answer is kept only if its RTT is twice the winner's, or if one of them lacks the option. Otherwise a
server that answers every SYN late would get two handshakes per truck while it is overloaded. Two equally long
paths, one of which strips options only from data, therefore still get a late standby. 23 of 300 generated
workloads open the second connection.

The checker allowed 2 s plus two round trips from the start, 3.4 s. It now allows 3.5 round trips plus 250 ms, 2.7 s.
A path with random loss keeps the old allowance, since a lost handshake packet costs further round trips.

At first the standby stayed until it was authenticated. It then took over from a connection that had joined the
same path, and one upload took 10.3 s instead of 3.7 s. It is now closed when the join succeeds.

## Changing connections

Gaps are those of the test or seed, without and with the one change.

| Cause | Change | Gap, s |
|---|---|---|
| A path at 0.03 to 0.1 Mbit/s advanced its offset, so it looked healthy, but needed seconds for a record (1049917) | `DeliveryTracker`: only a complete record counts | 3.29, 1.33 |
| A connection advanced with bytes that another had saved | The same, and the record must not be saved yet | 1.68, 0.77 |
| Each brief suspicion ended the rate comparison, closed the duplicate's upload and reopened it behind its own backlog (1062538) | The duplicate keeps sending | 1.60, 0.71 |
| One late record withdrew a challenger whose answer was on the way | For 1 s after a stall, an answered challenger becomes a duplicate | 2.74, 1.24 |
| Standbys were opened only while the active connection was healthy, and a racing connection settled on the failing path again (407009) | A standby is opened on suspicion too | 1.44, 0.73 |
| A challenger behind an MTU black hole won, and the working connection was closed | The replaced connection stays until its successor delivers | Most of the biased seeds that remained, 2.1 to 2.8 before |
| A duplicate that sent only saved bytes counted as a reason not to open a connection | It does not | 2.04, 1.21 |

Keeping the replaced connection caused two regressions: two multipath connections compared their rates on one
interface (3.61 s), and a replaced connection took the upload back on the same path (4135499). Both are now excluded.

## Transport

| Seed or case | Cause | Change |
|---|---|---|
| 3086863, 3036610 | The RTT fell below its measured minimum, so each SACK of a retransmission was attributed to the first copy. No loss was detected, and one probe per timeout repaired the flight | An old first copy does not arrive out of order |
| 3036610 | A handshake during a pause of the server left a smoothed RTT of 7 s | The first sample replaces a handshake RTT above 1 s |
| 3300287 | The wait for a proxy's DATA_ACK used such a handshake RTT | At most 1 s |
| Shifted SACK blocks | The server's small messages never reached three duplicate ACKs of an MSS | A shifted block after one RTT marks the hole |
| 3148346, 4086993 | A copy waited for a faster subflow whose receive window was closed, or whose rate had collapsed | Such a subflow does not count |
| 3441335 | The scheduler left the last bytes to a subflow that was retransmitting delivered ones | The same |
| 3286838, 4083777 | A new 700 ms subflow sent new data first; the blocking data followed when its first flight had overflowed the queue | Stall copies are selected at every check, and at the join |
| A proxy before a slow link | Its acknowledged data was copied 64 KiB at a time, after a wait each: 7.45 s | The rest is copied too, and the wait is at most 1 s: 1.84 s |
| A merging path beside a dead one | The dead subflow counted as the holder of data whose copy had lost its mapping: 6 s | Only a working subflow does |

## A path that drops merged segments

The emulator could not produce this, so `merge` got the field `mtu`. In 120 workloads (1 to 30 Mbit/s, 20 to 200 ms,
holds of 1 to 20 ms; a third strip options, and half have a second path that dies) the defect was far worse than
the 3.1 s first seen. A single segment of any size passes, so the black hole detection was reset by each timeout.

| Detector | Unfinished | Gaps above 2 s | Longest | False verdicts in 300 ordinary workloads |
|---|---|---|---|---|
| None | 36 | 74 | 52.9 s | |
| Two lost retransmissions more than deliveries | 0 | 33 | 6.9 s | 25; up to 11% slower |
| Two lost pairs of adjacent retransmissions | 0 | 14 | 8.0 s | 15; up to 11% slower |
| **That, if no pair with so small a spacing arrived in the last second, or if one pair is lost three times** | 0 | 1 | 2.2 s | 0 |

The last row includes the fix for the dead holder, which caused most gaps of the two rows above it. The payload falls
to 476 bytes, and only full size is probed: a binary search finds a size that passes beside a small segment and
fails beside an equal one. Throughput is 68% of the ideal on average and 11% at worst; the losses before
the verdict leave the congestion control at a low rate, from which it can take a minute to recover.

## Cost

Over 300 generated workloads (seeds 7000 to 7299), the geometric mean of the time changed by less than 0.01%: 224 are
identical, and the rest lie between 0.96 and 1.07. The reference workloads without competitors changed by at most 0.4%.
32 rotations of the driving traces are 0.4% slower. The longest gap of `driving` rose from 1.79 to 2.07 s in simulation, at
a time when one trace delivers nothing and the other's queue exceeds 1 s.

On real packets, 13 alternating runs of `driving` had a median of 29.83 s (29.79 to 30.53) against 30.20 s (29.97 to 30.81)
before, and the longest gaps were 1.80 and 1.84 s. No change aimed at that, and the gain was not traced to one.

## Tried and removed

- **A stall timeout of 400 or 200 ms while the holder is silent.** On the rotations the median gap fell from 1.07 to 0.96
  and 0.86 s, but the longest did not, and `driving` took up to 30.5 s.
- **Not restarting the wait for a lost mapping while the DATA_ACK creeps.** No gap above 2 s changed.

## Open

- Unseen random seeds still fail, 4 of 300,000; [long-runs.md](long-runs.md) lists them.
- A connection that fails outright in its first round trip, as when its interface disappears, discards the pending
  handshake of the long path. Seed 4008847 misses the stricter bound that way.
- A proxy that acknowledges before a policer, beside a survivor at 700 ms, pauses for up to 3 s (5088898).
- A lost packet on a 700 ms survivor costs 1.4 s, so any second event exceeds the limit. The same holds for a failure during the
  slow start of a rate comparison on such a path (2.4 s).
- The P5 check measures from the last commit of any file, while the oldest file has its own deadline. One biased seed
  failed that check although the failed file had had no commit for 61 s.
