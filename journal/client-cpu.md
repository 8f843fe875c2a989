# The CPU time of haul send

## Problem

The agent's target is 10% of a core at 100 Mbit/s. `haul send` uses 17% for one 100 MB file over three TUN
paths (1.43 CPU-s in 8.3 s). A profile has no peak: 53% is the kernel on the packet thread, about half of
it sleeping and waking 2,600 times a second; 22% is the transport, with no function above 2% once a
byte-wise copy was fixed; 16% is reading and hashing the file twice; 3% is AES-GCM.

## Tried: fewer wake-ups

The event loop slept out a minimum interval between wake-ups, except during the first 128 of a burst
and when a turn had taken half the interval. Medians of three runs on a loaded machine:

| Interval | Pacing credit | CPU-s, one 100 MB file | CPU-s, 1,000 files of 100 kB | Time for 100 MB at 150 Mbit/s and 2 ms |
|---|---|---|---|---|
| none | 2 ms | 1.16 | 1.47 | 5.67 s (5.66 to 5.67) |
| 2 ms | 4 ms | 1.02 | 1.28 | 5.66 s (5.64 to 6.42) |
| 4 ms | 6 ms | 0.89 | 1.09 | 6.91 s (5.66 to 8.46) |
| 8 ms | 10 ms | 0.83 | 1.06 | |
| 4 ms | 2 ms | 1.66, and 35 s instead of 8.5 s | | |

With 4 ms, cellular workloads took the same time as before (asymmetric, lossy, tunnel and small file,
within 1%, or 0.02 s for the last), but the share of a cell against CUBIC moved from 0.91 to 1.12.

## Decision

Not adopted for `haul send`; the agent has its own throttle (`src/runtime/turn_throttle.h`).
Only 8 ms reaches 10%. The delay becomes part of the measured
RTT, so on depot Wi-Fi, where trucks do reach 100 Mbit/s, 4 ms already costs a fifth of the throughput. It would also make
real runs differ from the simulation that congestion control is tuned in. Time to saved matters more
than 4% of a core.

The remaining candidates are segmentation offload on the `packet` network, since `sendmmsg` is a
quarter of the total, and receive timestamps from the kernel, which would keep a sleeping loop out of
the RTT samples. Neither was tried.
