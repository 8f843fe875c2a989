# The server's cost under the production mix

## The benchmark's own limits

`server_capacity.py production` offers 0.9 Gbit/s from 1,120 mostly slow trucks to three replicas with the
package's capabilities. With one moderated veth queue the link dropped 1,600 packets a second, on the end
whose counter was not read; with eight it drops none. Runs now also report the busiest generator thread,
read files back, and fail on a failed file.

On a host with other load, the same build varied from 21 to 26 CPU-seconds per GB, which hid every gain
but the first below. The tables are from an idle host: 6 cores for three servers, median (range) of three
runs, alternating with 0.1.1. Small files are 2 kB, from 500 trucks.

## Changes

The first profile of the new formats had 26% of its samples in wake-ups and 11% in malloc. With small files
malloc had 37%.

| Build | CPU-s per GB | Context switches a second | Small files a second |
|---|---|---|---|
| 0.1.1 | 34.3 (33.1-37.2) | 20,200 | 7,130 (6,220-7,880) |
| New formats, with the three small changes below | 35.7 (35.2-36.1) | 27,900 | 10,000 (9,720-11,380) |
| The same, with turns at least 2 ms apart | 26.6 (25.0-28.1) | 9,100 | 9,820 (9,530-10,770) |
| That, with mimalloc | 26.6 (25.8-26.6) | 8,900 | 12,860 (12,700-13,300) |
| That, with jemalloc instead (chosen) | 24.2 (24.1-26.1) | 9,000 | 14,490 (13,460-15,560) |

**Turns.** Every post and packet woke a thread, and a wake-up is expensive in a virtual machine. A loop
without a backlog now sleeps out its interval where nothing can wake it. Each hop of a commit then waits
up to 2 ms, so the interval applies only from 256 open uploads on. 4 ms gained nothing over 2 ms (21.4
against 21.6 in the processes, one run each, busy host).

**Allocator.** Most memory is freed on another thread than the one that allocated it, in many sizes, so
pools for the payload buffers would have covered little of it; they were not built. mimalloc was the first
guess and was committed before it was measured.

**Three small changes** were not measured alone, and together show no clear gain in the first column:

- A slow truck's ranges are 1 KiB, and each was a chunk in two frames and three stores. The entry server
  now copies a batch's small chunks into one.
- Protozero moved an embedded message once for each level of nesting to shorten its length. Long messages
  now keep a padded length.
- A lookup of a new key searched two trees in memory, and the store's thread encoded the journal record.

**Not changed.** The server sends 0.9 packets for each that it receives, since a slow subflow's segments
are further apart than the 50 ms for which a sender expects a delayed ACK. A longer delay must be agreed
by both ends. The IP bypass would save about 6%, but needs `CAP_NET_ADMIN`, which the package withholds.

## Saturation and scaling

These ran on a busy host, after the wait had moved before replication. Cells are the runs in order; a dash
is a run that had not finished its files after 32 s.

| Three servers on one core | 0.1.1 | Now |
|---|---|---|
| CPU-s per GB, offered 0.54 Gbit/s | 21.2, 23.6, 20.0 | 16.2, 16.3, 16.3 |
| Gbit/s committed, offered 0.54 | 0.38, 0.34, 0.40 | 0.49, 0.49, 0.49 |
| Gbit/s committed, offered 0.99 | 0.40, -, - | 0.42, 0.40, - |

A saturated core is a third cheaper per byte than six half-idle ones, since it batches everything and
sends half the ACKs. That is still twice the floor of 8.

400 fast trucks gave 1.9, 2.6, 4.2 and 3.7 Gbit/s with 1, 2, 4 and 6 cores for each server (one run each).
This is no ceiling of the server: its busiest thread stayed at 0.4 cores, other programs used its cores, and
the link dropped up to 147,000 packets a second. Unpaced generators still overflow the moderated veth.

## jemalloc was removed again

With libfaketime preloaded, jemalloc's initialization recurses into `clock_gettime` and even `haul --version` hangs, so the
three clock tests failed. It also raised the agent's peak with 100,000 files to 72 MiB, above its 64. The figures above
that include it no longer describe the program. Another allocator, or pooled buffers, remains to be tried.
