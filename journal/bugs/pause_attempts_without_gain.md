# Uploads still pause for more than 2 s in about 1 schedule of 1,100 (open)

**Found by.** `haul stress transport` (RT14). About 45 failing seeds were traced packet by packet. No cause dominates, and none of them was
shown to be physically unavoidable. The checker is unchanged.

**Result.** Four causes were fixed: [late receipts](pause_while_receipts_are_late.md), [a subflow that cannot rejoin](silent_subflow_that_cannot_rejoin.md),
[a discarded replacement](reset_discards_the_replacement.md) and [an obsolete copy](obsolete_copy_delays_the_blocking_one.md). The rate did not fall.

| Measure | Before | After |
|---|---|---|
| Failing seeds of 50,000 from 83000000, each cut off after 80 s | 43 | 44 |
| The 29 example seeds of `../strict-progress.md` | 14 | 15; 41010343 fails again since the first fix |
| Seeds 1 to 3,000 with `--literal` | 8 | 8 |
| The test's 100 roads: median, p90 | 1.0567, 1.1657 | 1.0567, 1.1657 |

**Seed 41010343.** The first fix only shifts its schedule, from 2.3 s on, and release 0.2.0 fails it too. Of 100 runs of its scenario
with other noise, 85 fail with probe ranges and 93 without.

**A wrong guess.** Twenty changes together took a fragile set (56 failing scenarios, 24 runs each with other noise) from 660 failures to 403.
Yet 41 of 40,000 new seeds failed, which is the old rate. A set chosen from one build's failures rewards any change of the schedule.
On the union of both builds' failures the gain was 704 to 602 of 1,552.

**Attempts.** Gains are on the first set unless the union is named, so they are upper bounds. None was kept.

| Observation | Change | Result |
|---|---|---|
| Records of 8 KiB that were written before a collapse | Ranges of 4 KiB; or two to four records per range, which has less overhead | The largest gain: 602 to 492 on the union. With split ranges the roads' median is 1.059, but a path of 30 kbit/s keeps holding the prefix, and `LongPlainPathContinuesWhenAQueuedPathCollapses` pauses for 2.13 s |
| 50 kB in the first round trip of a slow link | An initial window of 10 or 16 segments that only timely ACKs raise | 50 fewer; none on the union |
| Two connections send the same bytes on one slow link | The plain one is a backup while the subflow works | 40 fewer, 18 on the union; the share of the volatile cell fell below its limit |
| A replacement uses a spare whose NAT mapping is lost | Discard the spare on silence, not only on a stall | 29 fewer, and two fewer of 40,000 streams, but three of the 50,000 seeds above newly failed |
| A slow link drops over half of the packets in a short queue | The collapse limit starts on loss too | 30 fewer; 10 more on the union |
| The queue stays at 3 s | The window allows 1 s of queue | 21 fewer; the volatile cell's test failed |
| The rate is unknown after an outage | The collapse limit starts after 1 s of silence | 10 fewer; 16 more on the union |
| Fragments of 4 bytes each take the pause of a full blocking segment | A pause in proportion to the size; no such fragments | 19 and 8 fewer; none on the union |
| Copies on a new 700 ms subflow leave 75 ms apart | No pause within the window | 13 fewer; 12 more on the union |
| A share measurement starts with an empty flight, and blocks a handshake for a round trip (81026628) | It needs bytes in flight | 13 fewer, 7 on the union; none in a later try |
| The delay before the next server attempt starts at the failure | It starts with the attempt | 14 fewer; two tests of overload and connection counts failed |
| Without SACK and timestamps, one needless timeout repeats the flight for ever (82032889) | Require a duplicate ACK first | No gain |
| Others | A reordering window of at most 100 ms, a longer timeout backoff, an unpaced handshake, no share for a timed-out subflow | No gain |

The next step is shorter records, together with a rule that takes all ranges from a connection that only trickles.
The test of the volatile cell failed under most combinations of these changes, with shares of 0.52 to 0.68, so it says little about any one of them.

[A later fix](stalled_connection_competes_with_replacement.md) removed about a sixth of the failures on slow links, and lists further attempts.

**Seed 4265: the copy waits behind a backlog.** A multipath and a plain connection carry alternate ranges on one link, whose uplink fails at 0.8 s with
about 64 kB unconfirmed on each. At 11.1 s the multipath connection joins a link of 280 kbit/s, and must reinject its bytes in order. From 11.35 s the prefix awaits a
range that only the plain connection has sent. The multipath one has no room for the copy until 13.4 s, and the copy arrives at about 13.9 s. It does not count as stalled,
since it delivers later ranges and holds no copy, so no replacement opens. Two changes were tried on this seed alone, and neither was kept:

| Change | Result |
|---|---|
| A connection is stalled while the prefix awaits a range whose carriers have no path | The replacement's SYN leaves at 13.1 s, which is too late |
| Such a backlog is an obstruction, without the stall timeout and the replacement cost | The SYN leaves at 12.0 s, but the first ranges are lost on the link that the reinjection fills; they arrive at 13.6 s |

The next step is the second change together with a pause of the obstructed connection until its replacement has delivered the range.

**Tests.** The expected failures in `tests/test_stress.py`.
