# Why the simulation was 2.4 times too optimistic

## Problem

`workloads/reference/depot_approach.json` (ideal 16.9 s) took 62 to 66 s on real packets and 25 s in the simulation. `bbr` erred the other
way: 19 s on real packets, 24 s simulated. Its Wi-Fi queue holds 40 ms at the initial 4 Mbit/s, which is 13 packets, or 0.7 ms at
240 Mbit/s. The size of the sender's bursts therefore decides the loss, and the simulated hosts made other bursts than real ones.

## The trace on real packets

A temporary build logged each round of the controller of 0.2.1.

1. The idle RTT is a minimum over the link's life, 14.49 ms. The RTT at an overflow falls as the rate rises: 20.3, 16.0, then 15.04 ms.
2. At 10 s their difference is below the resolution of the policer test. Both values are kept for ever, so the verdict is derived again each
   time that it expires.
3. A policed link uses only its loss window, and paces at ten times its rate so as not to evade other flows' losses.
4. The server acknowledges once per millisecond. Each burst of ACKs releases a burst of data, which overflows 13 packets at 100 Mbit/s, and
   at 25 to 70 Mbit/s after an unlucky loss. The link's own losses confirm the verdict.

The guess of a verdict that never expires was half right. It did expire, but its evidence did not, and its effect produced new evidence.

## What the simulation lacked

Median seconds of three seeds.

| Simulated hosts | `adaptive` of 0.2.1 | `bbr` |
|---|---|---|
| React to each packet at once; timers of 1 ms | 24.6 (one seed) | 24.2 (one seed) |
| Only the truck's real timers of 200 us | 26.9 | 18.6 |
| Only the server's receive ring, which passes packets once per millisecond | 43.2 | 21.9 |
| Both | 40.5 | 18.8 |
| **Both, and the truck's turn interval** | 53.1 | 18.9 |
| Real packets, one run on a busy machine | 66.1 | 19.2 |

`haul simulate` now models all three, and a workload's `host_pauses`. Wake-up latency and processor time are still absent.
`haul stress` and the scripted cases keep the hosts that react at once: they check promises, and not rates.

The fix of the controller is in [expiring-verdicts.md](expiring-verdicts.md).

## New families

`benchmarks/depot_workloads.py` draws arrivals, crowded Wi-Fi, docks and pausing hosts. Other trucks on Wi-Fi take airtime, and have their
own queues, so they are rate steps and not competing flows. Seeds from 100 guide changes. **Seeds from 9000000 are set aside** for results.

With the controller of 0.2.1, 9 of 60 depot workloads took over 5% longer than with `bbr`, and the median dock 1.34 times its ideal against 1.07.
