# The default congestion control

Superseded by [two-window-controller.md](two-window-controller.md).

This is the controller of 0.1. `two-window-controller.md` replaced it.

## Problem

`baseline` used LIA. It is fair, but it halves on every random loss: `lossy` (1% and 2%) did not finish
in 180 s and the 700 ms path of `asymmetric` carried nothing. BBR fills those links and takes several
shares of a cell. One default has to do both jobs.

Figures are from `haul simulate` at 5b58004 unless they say otherwise. Virtual time is exact, so one
seed is one run. Shares are the upload's rate over one competitor's in a 30 Mbit/s cell with three
modems and three competitors, as a mean of 5 to 10 seeds; such a mean moves by about 0.1 between sets
of seeds. Commit 18d64db has the switches (`HAUL_VARIANT=NAME`); 761b62d removes them.

## Candidates

| Algorithm | `asymmetric`, s | `lossy` | `fast_path_loss` | `driving` | Share: Reno | CUBIC | BBR |
|---|---|---|---|---|---|---|---|
| Ideal | 17.7 | 12.4 | 24.5 | 26.7 | 1 | 1 | 1 |
| `baseline` (LIA, old sender) | 25.3 | over 180 | 35.7 | 36.8 | 0.68 | 0.75 | 1.45 |
| LIA | 25.3 | over 180 | 35.5 | 34.9 | 0.75 | 0.84 | 1.44 |
| OLIA | 25.3 | over 180 | 35.5 | 35.0 | 0.61 | 0.83 | 1.36 |
| BALIA | 25.4 | over 180 | 35.5 | 35.0 | 0.84 | 0.67 | 1.76 |
| Reno, uncoupled | | | | | 1.89 | 2.05 | 1.68 |
| CUBIC, uncoupled | 25.3 | 135.1 | 35.4 | 33.9 | 1.88 | 1.62 | 1.54 |
| BBR, uncoupled | 23.3 | 13.2 | 32.4 | 34.4 | 9.77 | 6.57 | 2.72 |
| `adaptive`, uncoupled (`no_coupling`) | | | | | 2.55 | 2.88 | 2.02 |
| **`adaptive`** | 18.8 | 12.7 | 25.7 | 29.9 | 1.24 | 1.10 | 0.91 |

`adaptive` follows a bandwidth model while it is alone, and runs one CUBIC flow over all links in a
queue when others are present. Over 30 seeds its shares are 1.14, 1.10 and 0.87. It costs about 1,500
lines with many empirical constants, against 150 for LIA; the others therefore stay selectable.

## Each mechanism by itself

Each row removes one mechanism from the default. `long` is `long_path_247` of the generator: 21 Mbit/s
at 773 ms with a 41 ms queue.

| Removed | `asymmetric` | `lossy` | `fast_path_loss` | `driving` | `long` |
|---|---|---|---|---|---|
| Nothing | 18.76 | 12.69 | 25.68 | 29.90 | 20.40 |
| Loss classification (`no_loss_classifier`) | 24.06 | 23.56 | 33.76 | 30.30 | 20.40 |
| Probes that fit the queue (`no_probe_fit`) | 20.22 | 12.70 | 27.68 | 29.90 | 28.05 |
| Volatile links (`no_volatile`) | 18.76 | 12.69 | 25.68 | 37.10 | 20.40 |
| A timeout marks one segment (`timeout_marks_all`) | 18.76 | 12.69 | 25.68 | 30.88 | 20.40 |

| Removed | Share: Reno | CUBIC | BBR |
|---|---|---|---|
| Nothing | 1.24 | 1.10 | 0.91 |
| Coupling (`no_coupling`) | 2.55 | 2.88 | 2.02 |
| Shared queue detection (`no_signature`) | 1.50 | 1.38 | 1.28 |
| The drain experiment (`no_experiment`) | 1.15 | 1.70 | 1.81 |
| The cut after startup (`no_startup_correction`) | 1.26 | 1.42 | 1.47 |
| Corrections from the RTT's slope (`no_share_estimator`) | 0.94 | 1.14 | 0.86 |

The slope estimator earns least. With three competitors it does no good (30 seeds without it: 1.03,
1.01, 0.86). It stays because it helps beside a single competitor, where the cut to 27% is too deep:
0.66 against 0.52 with CUBIC, and 1.03 against 0.92 with Reno. That 27% was chosen on cells with three
competitors; it is a prior, not a measurement.

## `driving`: from 39.6 s to 30 s

The first `adaptive` was slower than LIA here. The traces deliver only 0.25 MB/s at the end, so each
250 kB wasted costs a second. Subtracting acknowledged bytes from the trace, second by second, showed
where they went. The steps, in order, each including the earlier ones:

| Change | Seconds |
|---|---|
| First version | 39.6 |
| A timeout marks one segment; reinjection is rationed | 36.2 |
| One long stall marks the link volatile; no drain experiment after it; the window fits the queue | 31.3 |
| Overflow on a volatile link counts as congestion (for fairness, below) | 31.6 |
| Fast growth while its queue is empty; no copies on a repeated silence | 30.0 |

Changing the RTTs by up to 10% moves the result between 29.7 and 30.9 s, and real packets took 30.0
to 31.4 s shortly before the last change, so the target of 30.0 s is not reliably met. Thirteen
real runs of the final code had a median of 30.01 s: eight took 29.8 to 30.1 s and five 30.6 to 31.5 s.
What remains is
about 450 kB unused in the first three seconds (handshake, startup, the first stall) and 300 kB of
copies that keep the stream moving within 2 s through the stalls. Eight rotations of the same traces,
not used for tuning the constants, take 1.02 to 1.07 times their ideal.

## Failures and wrong guesses

- **Ignoring overflow on volatile links took 16 shares** of a trace-driven cell from CUBIC. No
  reference workload has such a cell; it showed only in one written to check the `driving` gain.
  Counting overflow as congestion there, and not counting stalls as CUBIC's growth time, left 2 to 2.5.
  The next section has the remedy.
- **A probe of 25% for one RTT overflows a short queue on a long path.** The second overflow was taken
  for a competitor, and the link alternated between modes at 60% utilization.
- **Faster startup gained nothing.** Growth of 4 instead of 2.5 per round trip: mean 1.084 against
  1.085 of the ideal on 40 long paths; 6 was worse (1.100). An initial window of 128 segments gained
  0.5% and caused pauses above 2 s on 1 Mbit/s paths at 700 ms. It is 80 at most.
- **Send bursts** (8 ms, 2 to 8 segments) would save the server's CPU only where no bottleneck spreads
  them again. They raised the share against BBR from 1.03 to 1.24 and a 5 ms queue's time from 1.09 to
  1.22 of the ideal. Not kept.
- **Links in one queue disagreed.** One that joined later never saw the queue empty, took overflow for
  random loss and starved the rest: 11 and 20 shares in single real runs with a 20 ms queue. Now one
  link decides for all, and a lossy link that has never seen a queue runs one drain experiment.
  Outliers of 2 to 5 remain when the host adds 5 ms of jitter.
- **Sharing the base RTT between links ratcheted it to zero**, because each took the minimum of the
  other's value plus noise. The limit is now recomputed from measured values.
- **Three own-queue results before leaving competition** changed no share and raised the worst of 40
  rate-step workloads from 1.19 to 1.33. **Treating heavy loss as a rate drop** gained 0.3%. Both removed.
- **On a 50 kbit/s link** the handshake's RTT lacks a segment's 240 ms of serialization, which looked
  like another flow's queue: 62 s instead of 37 s.
- **An MTU black hole looked like a policer** and left the path in additive increase: 1.49 of the ideal
  with an MTU of 1000, and 1.14 once a fourfold rate without loss cancels the verdict.
- **A pacing credit of 2 ms** lost rate whenever the event loop woke late, and the model then followed
  the lower rate downward. The credit is 10 ms while only the pacer holds data back.

## A volatile cell: from 2.5 shares to 1

With an LTE driving trace as the cell's rate, the truck took 2.5 shares in simulation and 2.6 on real
packets. A log of the windows showed why. Neither the drain experiment nor the slope estimator runs on
a volatile link, so nothing undid three startups. The window regrew by 25% per round trip whenever the
queue emptied. The two links with small windows had too few samples to look volatile, and took the
cell's loss for a policer or for random loss.

Each design applies only to links that share a queue, so `driving` is unaffected. Means of 10 seeds,
or of 16 runs over eight rotations of a trace. The last column is time over the ideal for three modems
alone in the LTE cell, with 2% random loss.

| Design | LTE: Reno | CUBIC | UMTS rotations: Reno | CUBIC | Alone, lossy |
|---|---|---|---|---|---|
| Before | 2.47 | 2.85 | 2.11 | 2.25 | 1.12 |
| All links in the queue are volatile if one is | 2.47 | 2.89 | 2.16 | 2.20 | |
| That, and no fast growth on an empty queue | 1.75 | 2.19 | 2.18 | 2.21 | |
| A verdict that lasts 30 s, with additive increase of 0.53 | 1.75 | 2.09 | 1.78 | 1.64 | 1.15 |
| The same verdict, with halving instead | 1.49 | 1.23 | 1.83 | 1.94 | 1.19 |
| Both | 1.12 | 0.94 | 1.39 | 1.44 | 1.20 |
| Both, no fast growth, and every loss counts | 0.75 | 0.69 | 1.15 | 1.06 | 1.71 |
| Both, and a loss counts above three times the minimum RTT | 1.02 | 0.88 | 1.23 | 1.13 | 1.25 |
| **That, with a confirmed verdict and an increase of 0.5** | 1.09 | 0.89 | 1.40 | 1.18 | 1.24 |

The confirmation was forced by the 500 ms queue at a constant rate. The competitors' slow start made
it look volatile for a few seconds, and the share against Reno fell from 0.87 to 0.43. The verdict now
needs a jump of 0.3 s, or jumps more than 4 s apart. On real packets the medians went from 2.58 to 0.93
against Reno and from 1.90 to 0.68 against CUBIC. One run of ten still took 10 shares; it was not traced.

The cost is the last column. Exempting links with measured random loss recovered half of it, but
overflow passes for random loss in a queue that is never empty: the UMTS shares returned to 1.52 and
1.87. The UMTS cell stays above 1.3 against Reno. Its RTT jumps less often, so the verdict lapses, and
three minimum windows of two segments are near a whole share of 0.5 to 1 Mbit/s.

### One modem

A single modem has no second link to show a shared queue, and took two to three shares. It need not know
whose queue it is: while the queue never empties, a smaller window costs a lone flow nothing. So the same law
now applies to any volatile link whose queue has not emptied for some time. Means of 16 runs over eight
rotations, with three competitors; the last column is time over the ideal for two modems alone, with 200 ms queues.

| Time without an empty queue | LTE: Reno | CUBIC | UMTS: Reno | CUBIC | Alone |
|---|---|---|---|---|---|
| Never applies | 2.98 | 2.06 | 1.64 | 1.65 | 1.122 |
| 0 s | 0.91 | 0.53 | 1.02 | 0.94 | 1.194 |
| 1 s | 1.09 | 0.56 | 1.04 | 0.94 | 1.127 |
| **3 s** | 1.18 | 0.62 | 1.04 | 0.95 | 1.125 |
| 5 s | 1.50 | 0.67 | 1.03 | 0.95 | 1.123 |

On cells that guided no choice (other rotations, 80 ms, queues of 300 and 800 ms, two and five competitors), the four
shares went from 1.83, 1.37, 2.07 and 1.69 to 1.05, 0.64, 1.38 and 1.18. The 1.38 still exceeds 1.3, and beside CUBIC
in the LTE cell the truck now takes too little, as it does with three modems. 60 generated `driving` workloads are
unchanged.

## A queue that is full at the start

When Reno flows started 8 s earlier, the first RTT was 115 ms, of which 65 ms were their queue. The
overflow came 35 ms above that, below the threshold for a drain experiment, so the truck kept its
startup rate of two shares for 3 to 20 s.

| Design | Simulation, mean of 20 | Real packets, median (runs) |
|---|---|---|
| Before | 1.21 | 1.36 (10), 1.32 (22) |
| Overflows 12 s apart count as repeated, instead of 6 s | 1.18 | |
| An experiment at a standing queue of 5% of the RTT plus 20 ms, instead of 70% | 1.16 | 1.29 (14) |
| **One experiment once several links have overflowed one queue** | 1.06 | 1.19 (14), 1.10 (10) |

The lower threshold also raised the ordinary cell's shares by 0.1.

The 20 ms queue was not changed. Three further real series against Reno had medians of 0.81, 1.00 and
1.08, so the 2.01 of one series is attributed to its host jitter of up to 25 ms, more than the queue.

## Generated workloads

Development used seeds 0 to 399. The first fresh set (100000 to 100999) missed the target: median
1.023, p99 1.359. Its worst cases showed two causes that the development set had not:

- After a collapse the smoothed RTT was 6 to 12 s, so the tail loss probe came that late and the
  recovered link idled. Capping the probe's delay took two workloads from 1.44 to 1.12 and 1.10.
- On a long path, one loss soon after startup's overflow counted as a repeated overflow.

The reported set (300000 to 300999) was drawn after those fixes and run once, at 9ae0b56: 1.023 and
1.308. `baseline` has a median of 1.24 on its first 100 workloads.

A third set (700000 to 700999) **misses the target**: median 1.023, p99 1.42. Eleven workloads exceed
1.35. Ten are shared cells, the same ten before and after the two changes above, and eight of those
have BBR competitors and a queue of 32 to 72 ms. BBR overflows such a queue constantly, and the truck
yields. Two designs would meet the target, and both break fairness in a crowded cell:

| Design | Shared cells above 1.35, of 100 | Share, 20 ms queue: 3 BBR flows | 12 Reno flows |
|---|---|---|---|
| **Default** | 10 | 0.16 | 1.04 |
| A decrease of only 5% within 8 RTTs of the last one | 4 | 0.39 | 2.84 |
| No decrease below 30 segments | 3 | 0.62 | 2.82 |

Loss alone does not tell three BBR flows from twelve Reno flows. Fairness is a guarantee, so neither
was kept.

## Open

A false policer verdict on a link with bursty random loss lasts 30 s (`lossy_300621`: 2.19 of the ideal).

## The controller of 0.3 in brief

One controller per interface serves all its connections, with the larger of two windows:

- The **delay window** is the delivery rate times a target RTT. It grows exponentially while the queue is empty.
  Random loss does not reduce it. From 20 Mbit/s, its allowance for aggregated ACKs shrinks while the queue overflows.
- The **loss window** is one CUBIC-like flow, divided among all links in one queue. It also shrinks when the RTT shows an
  overflow that only other flows suffered, and in a shallow queue further if it has regained little since the last one.

A **collapse limit** caps both windows and the pacing rate when a link falls below 144 kbit/s. It takes the rate from the
spacing of three late ACKs, grows like slow start, and ends at the first early ACK. Meanwhile retransmission timers allow
for the link's queue, and no segment exceeds the window.

The controller infers:

- **Whose queue it is.** The truck pauses briefly, and the gap in the ACKs shows the others' share. A dominant share reduces
  the loss window, which keeps a lone modem's queue short. A minority turns the delay window off.
- **Whether others use a shallow queue.** Loss that no own probe caused turns the delay window off, until the queue stays empty.
- **Whether others use a policer, or a queue under 10 ms.** After persistent loss the link yields for 32 round trips, and then
  reclaims its rate. Only scattered loss at that rate keeps the delay window off, until the next reclaim.
- **Which links share a queue.** Their RTTs differ by a constant. Without evidence, competing links are coupled.
- **Whether handovers drop packets.** If so, the link keeps sending while the ACKs pause, and is busy when the handover ends.
- **Whether the route became longer.** Half the rate leaves the RTT unchanged, and no contended link has that queueing delay.

### Recovery and scheduling

Subflows use SACK with RACK-TLP (RFC 8985). A timeout retransmits one segment, so a stalled link is not sent its queue
twice. Without SACK, duplicate ACKs count the losses.

Subflows take new data in order of RTT. A slower one gets none if the others would finish sooner, or if it would block the
receive window. Lost data is copied to another subflow before new data. Late data is copied with spare capacity, or within a
small budget while it blocks the stream.

A stream's listener couples all connections of that stream with `olia`.
