# Where the time on a road goes

Roads took 1.054, 1.18 and 1.59 of the ideal (median, p90, p99), against 1.04, 1.12 and 1.25. Seeds from 20000 guided
this work. Unless stated, figures are simulated, and "mean" is over 200 to 600 of them. The transport changed meanwhile, so
compare only within a row. A family's median moves by 0.01 between sets of 50 seeds.

## The breakdown

`lost_seconds` names the limit in force, not the event. A throwaway script charged each unused 10 ms to the last event of
the workload, and counted headers in a capture. Percent of the file, 20 seeds each, before the changes:

| | `highway` | `rural` | `carrier_proxy` | `depot_departure` | `driving` |
|---|---|---|---|---|---|
| Handshakes and joins | 0.7 | 1.4 | 0.8 | 0.3 | 1.3 |
| Ramp after them | 0.5 | 0.3 | 1.1 | 0.5 | 1.8 |
| Flight lost when a handover begins | 0.4 | 0.4 | 0.4 | 0.1 | |
| Two round trips after it | 1.2 | 1.1 | 1.1 | 0.4 | |
| Later recovery | 0.5 | 0.4 | 5.2 | 0.1 | |
| Rises of the rate, or idle on the trace | 0.4 | 1.2 | 1.1 | 0.2 | 1.8 |
| Copies | 0.5 | 1.3 | 0.9 | 0.2 | 4.6 |
| TLS and frames | 0.4 | 0.5 | 0.4 | 0.3 | 0.6 |
| Tail | 0.5 | 0.6 | 0.7 | 0.2 | 0.1 |
| All capacity lost | 5.1 | 7.2 | 12.7 | 2.4 | 10.3 |
| Time lost | 5.3 | 8.4 | 16.0 | 7.0 | 18.6 |

Bytes that Wi-Fi did not carry are made up on the modems, so `depot_departure` triples its loss, and `driving` doubles it.
The sixteen worst of 400 roads were all `carrier_proxy`.

## Proxies

| Fault | Change | Gain |
|---|---|---|
| The proxy coalesced lost receipts into a full segment, which a small MTU dropped for ever: 13 s of silence | SYNs announce an MSS of 1,240 | Seeds 20217, 20487: 1.61, 1.53 to 1.04, 1.16 |
| It repaired a lost receipt only after 1 s | Three duplicate ACKs for any small hole | Not measured alone; with a second change, family median 1.100 to 1.089 |
| Late receipts looked like a full proxy | A proxy that has kept up gets 1 s | Family mean -0.7%; without any limit the median was 1.063 |
| A large hole toward the server took one round trip per segment, and new data kept the timeout from firing | No duplicate ACKs for the rest of such a hole | Family mean 1.116 to 1.106 |
| A silent connection's ranges were all copied after 200 ms | One per timeout during the first second | Family mean -0.4% |
| Slow start from 4 KiB, doubling | A factor of 6 | Family mean -0.3% |

Wrong guess: duplicate ACKs for every hole. They made large holes slower than the timeout (seed 20172, 1.55 to 1.75).
Passing the receiver's hole to the range scheduler, and a longer stall timeout, gained nothing more and were removed.

## Sending through a handover

A window-limited sender learns of an outage's end one round trip late. Retransmitting blindly would waste as much in stalls as
it gains, so the link sends new data at its rate, for 200 ms and one RTT.

| Variant | Road median | `driving`, s |
|---|---|---|
| Off | 1.0493 | 31.1 |
| Unless the last pause was a stall | 1.0459 | 33.2: the first stall overflowed the queue |
| Only after a lossy pause | +0.0026 | |
| At most one window | +0.0023 | |
| **At most an eighth of the bytes since the last pause** | 1.0457 against 1.0501 | 31.1 against 31.4 |

Allowing it while the loss window rules cost `tunnel` 0.17 s for 0.001 on roads.

## Other changes that stayed

| Change | Gain |
|---|---|
| The target delay covers 20 ms of jitter, which a fast link no longer shows between consecutive samples | Mean 1.0701 to 1.0668; seed 20322 from 2.76 to 1.63 |
| The largest target is 3 nominal delays, not 4 | Other traffic's RTT from about 330 to 285 ms |
| A retransmitted segment is predicted to need a round trip | Removed a false stall beside a 700 ms path |
| A full queue is no evidence of merging | `driving` had lost 6% to 476-byte segments in some runs |
| Pacing below two segments per round trip | 128 kbit/s policer: 1.53 to about 1.2, and a quarter of the retransmissions |
| A round without RTT samples ends at an overflow; late ACKs for 2 s reset the rate | Seeds 3028682 and 6376 no longer refill a collapsed link |
| The end of a large urgent file gets the links to itself | 1 MB clip on the traces: 1.14 to 1.09 of an empty spool |

## Wi-Fi with a 3 ms queue

Real packets took 17 to 19 s where the simulation took 14.2. One millisecond of jitter and a pause of 4 ms twice a second
reproduced it (26 s): the link's own bursts counted as contention, or as a policer.

| Design | Simulated seconds |
|---|---|
| The policer test uses the mean jitter, and contention needs a standing queue | 20.8 |
| A smaller decrease on entry | 18.9 |
| A burst of losses is no evidence; a capped maximum filter | 16 to 20 |
| **Contention ends, and is ignored for 5 s, unless another flow uses the yielded capacity** | 14.9; real packets 14.5 |
| No contention at all | 14.4; real packets 14.3 |

That is not the whole cure. Four of 40 real roads, with Wi-Fi queues of 3 to 8 ms, took 1.2 to 1.6 times their simulated time.
Host jitter raises the idle RTT until such a queue passes for a policer. Median seconds of three runs:

| Road | 1003 | 1013 | 1024 | 1029 |
|---|---|---|---|---|
| As released | 31.0 | 21.6 | 21.6 | 32.9 |
| The earlier, lower threshold | 30.9 | 21.1 | 21.0 | 32.5 |
| Scattered loss starts no first contention | 24.0 | 21.8 | 20.9 | 29.9 |
| No policer on these links | 23.7 | 18.0 | 22.8 | 29.1 |

The verdict explains two of them. It stays, since P6 needs it.

## What did not help

Each of 600 seeds ran twelve times with 25 parameters drawn at random, and a regression gave each one's effect. Over its whole
range, none moved the mean by more than 0.4%: pacing gain, probe steps and limits, target delays, the overflow threshold.
The pacing gain is 1.06 and not 1.03 only because `LongPlainPathContinuesWhenAFastPlainPathCollapses` passes with it. That test
is therefore marginal.

| Design | Result |
|---|---|
| 8 to 40 KiB before the ordinal's reply, not 2 | Mean -0.2%, `driving` -0.6 s, but three scripted P2 tests failed |
| An initial window of 40 | Median -0.002, `driving` -0.45 s, but 4 P2 failures in 3,000 seeds against 1 |
| A reinjection budget of 20 kB/s on slow links | Copies -0.2%, `driving` -0.8 s; connections counted as stalled, and seed 1062 failed P2 |
| Abandoning a silent subflow after 5 s | `driving` -0.8 s; `fast_path_loss` paused for 3.3 s |
| Holding the rate through a pause, in three ways | At most 0.002; through stalls, the RTT rose to 440 ms |
| Probing while the rate grows at a constant RTT | Nothing |
| Half the target delay on links that drop their queue | Mean +0.0025 |

## Misses

- **`rural`**: 1.4% are handshakes that RFC 8684 and TLS require, and 1.2% the round trips to notice a higher rate. A
  clairvoyant sender loses 1.9%. Faster probes, a longer queue and fewer copies were tried, above.
- **`depot_departure`** and the **p90**: no cause exceeds 0.6% of the bytes. The larger first window, the speculative bytes and
  a higher startup gain were tried.
- **`driving`** would need under 5% of lost capacity, of which handshakes, ramp, frames and ACKs take 4.3. The three designs
  that each gain 0.5 to 0.8 s all broke P2.
