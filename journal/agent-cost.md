# The agent's CPU time and removal rate

## CPU at 100 Mbit/s

The target is 10% of a core. The first version used 19.3% (15.2 to 20.4) on an idle machine, over three
TUN paths. `perf stat` showed 4,400 context switches a second, one per ACK, and 27% of the samples were in
the scheduler. The work itself was spread thin.

`runtime::TurnThrottle` sleeps out an interval after a short turn, so that one turn handles several ACKs.

| Interval | Idle machine | Loaded machine | Throughput |
|---|---|---|---|
| none | 19.3% (15.2 to 20.4) | 16.5% (15.9 to 17.1) | 98 Mbit/s |
| 1 ms | 12.4% (10.4 to 12.6) | 13.5% | 98 |
| 2 ms | | 12.3% | 98 |
| 4 ms, pacing credit 2 ms | | | under 27, and falling |
| 4 ms, pacing credit 10 ms | | 11.6% (11.6 to 11.9) | 98 |
| a quarter of the shortest RTT, at most 4 ms | 8.0% (8.0 to 8.4), against 17.6% in the same series | 11.5% (11.5 to 11.7) | 98 |

The collapse was the useful result. A pacer that forgets the credit of a late turn delivers less than it
paces, the bandwidth model believes the lower rate, and the two spiral down. Any truck with a busy processor
or a 250 Hz timer would have met it without the throttle. A pacing-limited sender now keeps 10 ms of credit.

With that credit, 150 Mbit/s of depot Wi-Fi at 2 ms carried 139 to 140 Mbit/s with no throttle, with 4 ms
and with the adaptive interval, at 18.1%, 13.6% and 13.4% of a core. The adaptive one is kept, since it
cannot add more than a quarter to any RTT. `haul send` has no throttle: it is run for speed.

A wrong guess: acknowledging every eighth segment instead of every second would cut the client's receive
work. With the throttle it changed nothing measurable (11.2 and 12.8% against 11.7 and 12.2%), so the
receiver stays as it was.

## Removing small files

Draining 10,000 files of 100 bytes took 15 to 20 s on a loaded ext4 disk and 1.6 s on tmpfs. `strace -w`
put 82% of the spool thread's time in `close`: each removal created and deleted its quarantine directory,
and the last close freed the directory's block with a synchronous discard. The directory now stays for up
to a second. That took the loaded run to 2.1 s, and the idle one from 3.1 s (2.8 to 3.6) to 1.5 s (1.3 to
1.6; this figure includes the 1 ms throttle).

## One rule for `send` and the agent

The throttle above doubled the agent's time on Wi-Fi with a 3 ms queue (32.5 s against 16.6), since a turn every 4 ms sends
more than that queue holds. All figures below are from a busy machine.

| Rule | CPU at 98 Mbit/s | Wake-ups per second |
|---|---|---|
| No throttle | 22 to 24% | 2,330 |
| Suspended for 20 s by a loss on a fast link | 24% | 2,450 |
| A quarter of each fast link's queue delay, at most 4 ms | 10.5 to 11.5% (0.1.1 beside it: 9.9 to 10.4%) | 250 |

Loss was the wrong signal: start-up overflows a deep queue too, and a shallow one then runs almost without loss. The queue delay
separated them at once, 27 ms against 1 ms. The throttle adds at most its own interval to that delay, so a quarter of it cannot
sustain itself. On the shallow link, `send` took 15.8 to 15.9 s with the rule and 15.4 to 15.8 s without any throttle. A later build under
more load took 19.6 s with it and 19.3 to 20.9 s without; the cause of that rise was not found. Of the
remaining time, 62% is in the kernel, mostly per packet on the TUN devices.

## Small files with records

100,000 files of 100 bytes, one run each; 0.1.1 took 12.8 to 27.1 s and 49 MiB.

| Step | Seconds | Peak MiB |
|---|---|---|
| First version: three jobs per file, and every completion visits all transfers | 66 | 67 |
| Up to 16 jobs per wake-up, and fewer updates with many transfers (not measured apart) | 17 to 22 | 70 |
| The backlog's indexes hold only iterators | 15 | 66 |
| One glibc arena | 16 | 55 |
| jemalloc, which the server needs and which ignores that setting | 23 | 72 |

With jemalloc, `narenas:1` or `dirty_decay_ms:0` each give 63.5 to 63.8 MiB, but one program serves the server too. A program for
trucks alone should use glibc with one arena.

## A sparse file delayed the others

Once ranges were compressed, a small file did not even open within 2 s behind a sparse one, presumably because it waited behind
gigabytes of zeros in the connection. Hashing at most 64 MiB beyond the committed offset ended that.

## A turn interval of up to 6 ms

Percent of a core on a virtual machine where every figure was about twice the earlier one, presumably from a busy host. The three builds
ran at the same time, three times.

| Build | 98 Mbit/s over three links | 141 Mbit/s at 2 ms |
|---|---|---|
| Timers of 1 ms, turns of up to 4 ms | 22.0, 21.1, 17.8 | 23.8, 23.4, 24.6 |
| [Timers of 200 us](host-jitter.md) | 21.4, 20.8, 17.8 | 23.9, 23.1, 25.2 |
| **And turns of up to 6 ms** | 19.8, 19.2, 16.0 | 22.2, 21.8, 23.7 |

The throttle sleeps through the finer timers, so they cost nothing here. A shallow queue has no throttle, and there they raise
the cost by half: from 19.4-21.0% to 29.0-31.7% at 55 Mbit/s. Rates below 32 Mbit/s have none either, and were not measured.

Alternating, one run at a time, the first and last build used 16.3-17.4% and 14.5-15.4% on one machine, and 21.8-22.8% and
19.1-20.8% on another. Neither reproduced the 11 to 12% measured earlier.

`sendmmsg` has 39% of the samples, the sleep 6% and `recvmmsg` 5%. Two series suggested that 6 ms
slows an unlimited 800 MB upload by 11%; a third, with the builds in reverse order, gave 5.86 s against 6.08 s before.

## 10,000 files of 10 kB

`agent --once` over veth, with the spool on tmpfs. On an oversubscribed machine one build took between 2.7 and 6.0 CPU-seconds within
minutes, so only shares of the profile say anything, and the target of 3 is not shown. No function has over 4% of the samples.

| Share | Work |
|---|---|
| 15% | The dispatcher's updates, which visit every transfer |
| 14% | Three inspections of each file, each with a lease and two stats |
| 12% | The removal through quarantine |
| 10% | The completions of jobs |
| 10% | The upload client, of which 4% is one failed compression attempt for each file |
| 8% | `sendmmsg` |

A file takes about 18 opens, 18 closes, 16 `fcntl` and 14 `statx` calls. Most opens are of its directory.

| Change | Without | With |
|---|---|---|
| `O_PATH` for a directory that is only the base of a lookup: share of open and close (kept) | 15.2, 15.3, 13.7% | 12.3, 12.9, 13.4% |
| A hash table of records by name: share of the lookup (rejected) | 0.7%, and part of 1.0% in `memcmp` | 1.0% |

Not tried: one open directory for a whole batch of inspections or removals, and running sums in the dispatcher. The first must still
notice a file system that is mounted on the spool later.

## Batches and paths

`benchmarks/truck_cost.py --case small-files`, three alternating runs on a busy machine. Each row lacks one change.

| Build | CPU-s | Context switches |
|---|---|---|
| Before | 4.81, 4.26, 4.22 | 32,000 |
| All four changes | 3.38, 3.57, 3.62 | 17,000 |
| Without starting a turn's jobs together, in batches of up to 32 (**kept**) | 4.14, 3.85, 3.73 | 24,000 |
| Without full paths: one call for a file in the root, and one `openat2` for a directory (**kept**) | 4.11, 4.14, 3.89 | 17,000 |
| Without a pause of 1 ms in the log's writer (rejected) | 3.57, 3.38, 3.36 | 22,000 |
| Without a separate lock for posting completions (rejected) | 3.32, 3.22, 3.09 | 17,000 |

Full paths are resolved at each call, so a later mount is still noticed, and no check of a file was removed. The first version deferred the jobs of
every queue, and so stalled the captures, whose queue has another owner; the simulation caught it. Updating the transfers a fifth as often gave 3.3 to 3.7 s
against 3.7 to 4.0 but took 25% longer, and mimalloc 3.2 to 3.7. Neither was kept.

A file still takes about 60 system calls, among them four leases and 14 stats, which guard against writers. Workers are half of the
time, and no function has over 4%. Halving the cost of 0.2.1 would need fewer of those checks.

## A fast dock

[Segmentation offload](segmentation-offload.md) has since replaced this state.

At 8.4 CPU-seconds per GB on that machine, `sendmmsg` has 55% of the samples: 19% is the receiver's work, which veth charges to the
sender, and 9% a route lookup for each packet. Nothing was changed. A prototype with segmentation offload on a packet socket halved the
cost (3.3 to 3.7 against 7.1 to 7.9), but its packets skip the truck's firewall and connection tracking, and a raw socket has no offload.
Sending each burst's first segment through the raw socket would reveal a rule that drops it, but not apply rules that count, mark or
translate packets. `--network udp` passes the firewall and cost 3.5.
