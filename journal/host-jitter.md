# A 3 ms queue on hosts with wake-up latency

`shallow_wifi` took 14.2 s in the simulation, about 15 s on a busy machine, and often 18 to 26 s on idle virtual
machines. Results in virtual time had to stay the same, so the controller was not to change.

## Cause

A temporary build logged every ACK and every late turn of the client and the emulator. The times are bimodal. Nearly every
slow run has a **false policer verdict**, mostly from the overflow that ends start-up. It lasts 10 to 20 s and paces at ten
times the window, and the losses of those bursts keep the rate at about half of the link's or less.

The verdict needs `full - idle < 0.7 ms + 2 j`, where `j` is the lowest mean RTT of a round minus the minimum RTT. One run had
20.29 ms minimum, 21.10 idle and 23.33 full. With a 3 ms queue, `j = 0.8 ms` suffices. It is the sum of the sender's own bursts
(a timer grid of 1 ms and a pacing credit of 2 ms), the wait for the server's receive ring, and wake-up latency.

The emulator woke over 0.5 ms late about 20 times a second on one machine, mostly from waiting in the guest's run queue, and
80 to 150 times on another, whose hypervisor had steal time. The client was late a quarter as often.

## Designs

35 MB (ideal 4.92 s), four runs at a time on those two machines. Their steal time changed from minute to minute, and the
samples are small.

| Design | Policer verdicts | Seconds |
|---|---|---|
| Unchanged | 7 of 14 | 5.3 to 20.0 |
| Kernel receive timestamps for ACKs | 5 of 6 | 5.6 to 17.4 |
| A short time slice for the client | 3 of 6 | 5.3 to 19.1 |
| `SCHED_FIFO` for client, emulator and server | 2 of 6 | 5.3 to 15.2 |
| Ring blocks of two packets, so that the server acknowledges sooner | 6 of 6 | 7.4 to 18.5 |
| Client timers of 200 us | 2 of 12 | 5.2 to 10.7 |
| Those timers and receive timestamps | 1 of 8 | 5.2 to 7.5 |
| **Those timers, and a pacing credit of two ticks** (worse machine only) | 0 of 4 | 5.4 to 5.9 |
| The chosen design, and receive timestamps | 1 of 12 | 5.3 to 13.9 |
| The chosen design, timestamps, and 1.5 ms of credit for a late turn instead of 10 | 0 of 8 | 5.3 to 6.0 |
| The chosen design, and an emulator that polls, with or without `SCHED_FIFO` (worse machine only) | 1 of 8 | 5.4 to 7.1 |
| Controller, for reference: a threshold of `max(0.7 ms + j/2, 2 j - 1 ms)` | 3 of 8 | 5.3 to 14.8 |
| Controller, for reference: no policer verdict | 6 runs | 5.3 to 6.2 |
| Controller, for reference: no contention at all | 6 runs | 5.2 to 5.9 |

The first guesses were wrong. Receive timestamps remove only the client's part of the latency. Polling removed about 90% of
the emulator's late turns, but the client then waited longer in the run queue, and it costs a core. The shorter credit halved
the lost bytes on the worse machine. The credit for a late turn stays, since the turn throttle depends on it.

`EndpointConfig::timer_resolution` is now 200 us on a real client, and 1 ms in servers and the simulation. All 34 reference
workloads simulate exactly as before. The price is that the simulated truck sends longer bursts than the real one.

## Result

The whole workload, builds alternating, three seeds each of `send` and the agent; median and range in seconds. The rows marked *
include the longer turn interval of [agent-cost.md](agent-cost.md).

| Steal time | Runs at a time | Before | After |
|---|---|---|---|
| 0.5% | 4 | 15.2 (14.6 to 24.5) | 14.7 (14.7 to 14.9) |
| 0.6% * | 1 | 14.9 (14.6 to 20.5) | 14.7 (14.4 to 15.2) |
| 2.2% | 4 | 14.9 (14.4 to 26.3) | 14.9 (14.6 to 15.1); QUIC 15.9 to 16.4 |
| 6.4% * | 4 | 39.3 (15.2 to 41.4) | 18.6 (14.8 to 34.2) |

`clean`, `asymmetric`, `lossy`, `depot_exit` and `small_file` moved by 1.3% at most. Shares of a cell beside three kernel
flows, four seeds, 16 runs at a time on 8 vCPUs, are too scattered to show a change:

| Cell | Before | After |
|---|---|---|
| 100 ms queue, Reno | 1.31 (1.02 to 2.16) | 1.43 (0.98 to 2.52) |
| 100 ms queue, CUBIC | 1.19 (1.00 to 1.98) | 0.93 (0.86 to 2.33) |
| 20 ms queue, Reno | 7.6 (4.1 to 16.1) | 2.6 (1.6 to 6.1) |
| Policer, Reno | 1.84 (1.06 to 4.81) | 2.24 (1.74 to 5.32) |

## What remains

The change removes only the sender's part of `j`. Enough jitter from a host or a radio still gives the false verdict, as in
three of the six runs at 6.4% steal time. The controller needs another test for a policer, or must revoke a verdict when no
other flow uses the capacity that it yields. The simulation should then get the same timer resolution.
