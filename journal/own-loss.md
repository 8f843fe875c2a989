# A link's own loss is no evidence of other flows

## Where the time goes

Simulated, before the changes, on seeds from 100. Percent of the ideal time, as a mean, by the limit in force (`lost_seconds`):

| Family (runs) | Window | Pacing, yields, recovery | Copies and framing | Start-up | Tail | Other | Mean; worst |
|---|---|---|---|---|---|---|---|
| Arrivals (60) | 0.4 | 1.5 | 0.4 | 0.2 | 0.2 | | 1.027; 1.20 |
| Crowded Wi-Fi (30) | 0.7 | 2.3 | 0.5 | 1.0 | 0.3 | | 1.047; 1.23 |
| Docks (16) | 0.1 | 2.7 | 1.1 | 1.1 | 0.9 | 3.9, the server's window | 1.098; 1.50 |
| Roads (100) | 1.4 | 1.4 | 1.6 | 1.3 | 0.9 | 0.7 | 1.072; 1.39 |

A temporary build logged each idle period of the uplink's queue, and a script charged it to the last event. Percent of the file, ten seeds each:

| | `highway` | `rural` | `carrier_proxy` | Bound |
|---|---|---|---|---|
| Handshakes and joins | 1.1 | 2.2 | 1.1 | TLS needs one round trip more than the ideal, and a join three; only the ordinal's is avoidable |
| Ramp after them | 0.1 | 0.2 | 0.2 | 0 with a known rate |
| Two round trips after a link's return | 0.5 | 0.6 | 1.0 | One round trip, unless the link sends blindly |
| Later recovery | 0.3 | 0.1 | 1.8 | 0 with SACK; one round trip per hole without |
| A rate's rise | 0.7 | 1.7 | 0.7 | One round trip, or a longer standing queue |
| Copies | 0.7 | 1.4 | 0.9 | What P2 needs; not computed |
| Frames and duplicates | 0.4 | 0.4 | 0.6 | About 0.3 for TLS records |
| The last second | 0.8 | 1.9 | 0.7 | 0 with known rates |
| Time lost | 4.8 | 8.6 | 10.4 | |

No cause of a road exceeds a quarter of its loss, and the first is mostly fixed by the protocols. The outliers of the other families had one cause.

## The outliers

Each traced one was a lone Wi-Fi link whose own steady loss started a yield or contention, during which it also missed every rise of its rate.

| Fault | Change |
|---|---|
| The maximum of the rate samples is 7 to 13% too high under aggregation, and the window covered the aggregation again | That allowance halves at each loss in a full queue, and regains 1/16 per round |
| The probe gain quadrupled before the RTT showed it: half of the flight was lost every seven rounds | After an overflow it doubles only as far as the rate follows; a mean RTT near a full queue ends it |
| An overflow reset the rate to one sample, as low as 65 of 176 Mbit/s | It takes the round's mean |
| Two connections on one link each paced at 65% of its rate | The second takes what the first leaves |
| With one ACK per 50 segments, 58% of loss had too few events for an overflow. It lasted 0.5 s, and passed for merging, which cut the MSS to 476 (`arrival_144`) | Two rounds above 30% are an overflow |
| A fall of the rate during a first yield confirmed other flows (`crowded_wifi_116`: 2.7 times the ideal in one build) | The reclaim must deliver nearly the yield's rate |
| The hosts' timers add up to 2 ms, which passed for a queue | Below that, only loss ends a probe at a round's end |

| Mean over the ideal | 17 worst seeds | 40 others from 200 (crowded Wi-Fi, arrivals, departures) |
|---|---|---|
| Before | 1.188 | 1.068; worst 1.81 |
| All changes on all links, with the packet train below | 1.09 to 1.13 | 1.038; worst 1.15 |
| Without the allowance's halving; the probe's limit; the full queue's RTT | +0.02; +0.02; +0.00 | |
| **As kept** | 1.155 | 1.041; worst 1.18 |

The other changes were not measured alone. The 17 seeds are chaotic: `crowded_wifi_111` and `116` took 1.23 before, between 1.09 and 2.7 in the variants, and **1.38 and 1.58 as kept**.

All changes but the yield's apply only from 20 Mbit/s. Below that they gained nothing on roads, and moved several tests that are near their limits
(a throttled SIM, a volatile cell, handovers behind a proxy) and transport seed 834 across them. The controller has three constants more, not fewer.

## Results on seeds that guided no change

Only `crowded_wifi_9000073`, the known outlier, was among the 17.

| Simulated: median, p90, p99 or worst | Before | Now | Target |
|---|---|---|---|
| 200 arrivals from 9000000 | 1.013, 1.055; worst 1.84 | 1.013, 1.043; worst 1.13 | 1.05; 1.25 |
| Of those, over 1.05 times `bbr` | 3 | 0 | 0 |
| 30 arrivals from 9100000 | 1.020, 1.075; worst 1.45 | 1.019, 1.069; worst **1.45** | |
| 30 of crowded Wi-Fi from 9100000 | 1.019, 1.043; worst 1.16 | 1.019, **1.076**; worst 1.14 | |
| 50 more from 9200000 | 1.015, 1.068; worst 1.30 | 1.016, 1.066; worst **1.57** | |
| 100 depots from 9000000: over 1.05 times `bbr` | 9, up to 1.40 | **3, up to 1.63** | 0 |
| 500 roads from 9000000 | 1.050, 1.145, 1.315 | **1.049, 1.144, 1.284** | 1.04, 1.12, 1.25 |

**Crowded Wi-Fi gains nothing on unseen seeds, and its worst runs are slower**: `crowded_wifi_9000065` went from about 1.3 to 2.56 times its ideal (not traced). The changes
stay for the arrivals. What stands in the way is the yield: a wrong confirmation costs seconds, and each cheaper experiment that was tried let the truck starve a policer's other flows.

The rows from 9000000 compare with [expiring-verdicts.md](expiring-verdicts.md), so they include other changes of the transport.

On real packets, at -O1 on eight reserved cores of a busy machine, `depot_approach` took 18.23, 18.81 and 18.89 s, alternating with 18.32, 18.56 and 18.60 s
before; two further runs took 17.91 and 18.39 s. That shows no gain. Two runs of `shared_cell_cubic` took 0.59 and 0.93 shares.

Transport seeds 1 to 3,000 fail P2 in 113 and 835, and so does the stored seed 41015470. `stripped` beside CUBIC takes 1.70 shares on the test's seeds, above its
regression limit of 1.62. A build without these changes gives the same pauses in 113 and 41015470, and the same share. On 30 other seeds that cell takes 1.65, and took 1.43 at 879b7a24.
[200 seeds show no such rise](bugs/cell_shares_miss_their_limits.md).

## What failed

| Design | Result |
|---|---|
| Screening before a yield: 93% of the rate for 24 rounds, and no yield without loss | 17 seeds 1.125 to 1.092, but up to 30 shares behind a policer: starved flows sleep through it |
| The same only if the RTT falls by 1.5 ms | Still 32 shares in one run of 16, and 0.2 to 0.4 more at the median with jitter |
| The halving applies to the target delay too | 1.10 to 1.19; with rounds of overflow left out of persistent loss, 35 shares, since the loss that starts the experiment disappears |
| Probing while the rate grows at a constant RTT | Nothing |
| A probe step of 1, not 0.7, and a start-up gain of 1, which would remove two constants | 1.041 against 1.038; road median 1.047 against 1.041 |
| Without SACK, a retransmission is lost only after a flight of duplicate ACKs | 30 `carrier_proxy` roads 1.111 before and after |
| Twice the bytes through a handover; a reinjection budget of 30 kB/s | Road mean +0.001; -0.000 |

## The start of an idle pool

Three links of 16.7 Mbit/s and 55 ms, a third of which strip options; 30 first files of 200 kB to 4 MB; simulated without disk time.
Milliseconds over the ideal without a handshake:

| | Median | Worst |
|---|---|---|
| A new pool | 265 | 291 |
| An idle pool, **as kept** | 179 | 245 |
| 64 KiB before the ordinal's reply, not 2 | 140 | 229 |
| An initial window of 64 segments | 139 | 203 |
| A plain connection starts with 32 KiB, not 4 | 155 | 184 |
| The handshake's segments, as a packet train, raise the initial window | 150 | 197 |
| The train and both byte limits | 98 | 168 |

A remembered rate cannot help a first file, and a link with a subflow already keeps its rate. The three blind increases risk P2 on slow links
([road-lost-time.md](road-lost-time.md)). The train is evidence, and is in the commit "Keep a link's own loss from passing for other flows", which the next one
partly reverts: it cost 0.1 shares behind a policer with jitter, and changes every schedule, which failed the tests named above. It is the next step, together
with byte limits that follow its rate.
