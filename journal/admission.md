# Admission under overload

## Problem

Three servers on one processor committed 785 Mbit/s from 300 trucks, and 130 from 3,000 that offered twice as much, with 34,891 reopened connections in 24 s.
[Two earlier attempts](bugs/slow_trucks_collapse_throughput.md) withheld `Opened`, which a truck cannot tell from a stall, and ended a slice only after a commit.

## Design

| Decision | Why | Rejected |
|---|---|---|
| The server sends `Admission{min_priority}` on every connection of the pool | The truck stops at once, and treats the pool as idle, so it replaces no connection | A sequence number: a restarted server repeats it. The truck instead believes the most permissive working connection, since the server enforces the wait anyway |
| The `Open` is the ticket: the server keeps it, and handles it at admission | No further round trip, priority and cancellation come with it, and a truck of 0.2.1 takes the same path | Answering `Failed`: old trucks poll each second and then change servers |
| A slice ends in two steps: no new range, and then `Failed` once the handle is quiet for 1 s | No byte is repeated. A pool that is admitted again within that second keeps its handles | Closing at once: the bytes in TCP become obsolete, which counts as a stall. Trucks of 0.2.1 must be stopped that way; the server still stores what they have in flight |
| Slices end at an even rate, for a round of 15 s | The round no longer depends on commits, or on trucks being online: an offline truck costs one slice, does not reopen, and leaves the queue | Probing waiting trucks |
| No slice ends while the limit is still growing | A burst without an overload preempts nobody | |
| Priorities bypass the queue for up to half of the limit | A fleet that gives every log a priority must not switch admission off | An unconditional bypass |
| Every second admission goes to the latest pool without a slice in the last round, and first to one with a file of up to 256 KiB | Trucks with little to send pass those with a backlog, and cannot starve them | A head start of 75% of a round: after a burst of 2,000 trucks, all have it, and a `send` waited over 15 s. Exempting small files gained nothing in the first attempt |
| A check of stored bytes is never interrupted | It may take longer than any slice | |

## The limit

The signal is the least time that the thread's packets waited in 100 ms. A pool's load follows its admission by about a second.

| Controller | Result |
|---|---|
| Start at 512 pools; cut by up to an eighth every 100 ms | 149 Mbit/s and 36,617 reopened connections: the start overshot, and the storm outlived its cause |
| The same from 256, with dropped SYNs (below) | 291 Mbit/s and 444 connections, but the limit swung between 141 and 343 |
| Cuts of at most 5%, only while the delay does not fall | 260 Mbit/s on a slower host (699 from 300 trucks). In a model with the lag, the thread was idle for 21% of the time |
| **One cut per second, by the slope of the delay** | Above 90% in that model (`AdmissionQueueTest`) |

## Dropping SYNs

Admission alone did not end the collapse: with only 128 pools admitted, a server stayed saturated. A truck whose answers are 600 ms late replaces its subflows and
connections and tries other servers, and a truck in a handshake cannot be told to wait. While packets wait over 120 ms, the listener therefore drops SYNs, so trucks keep
the connection on which `Admission` is about to arrive. Every eighth interval answers them, so that a server that stays slow locks nobody out.

## Handshake storms

3,000 busy trucks reset their connections at once, against three servers on one processor (one run each).

| Server | Connections opened | Median and p99 until an upload resumes |
|---|---|---|
| Resets a connection beyond 4,096 queued handshake steps; TLS threads at nice 10 | 214,650 in 22 s | 15.6 s; not within the run |
| The same at normal priority | 51,022 | 11.2 s; 20.2 s |
| Connections wait for a handshake slot instead (chosen) | 55,635 | 13.5 s; 23.8 s |

A reset was the amplifier: the truck takes it for a fault of Multipath TCP, and retries with plain TCP on every link, four times a second. A connection now waits with its
`ClientHello` while 128 steps are queued, so its truck is quiet, and no work goes to a connection that the truck has replaced meanwhile. The [lower priority](tls-handshakes.md)
was meant to let a saturated server finish its uploads first. It is now wrong: a truck that has finished its handshake can be told to wait, and one that has not keeps retrying.

Half of the slots went to the lowest RTT, and among equal ones to the oldest, which was about to give up: 40 trucks on plain TCP took 29 s, against under 25 with resets.
RTTs within a factor of two now count as equal, and the newest goes first.

The last two rows do not differ beyond the noise, so the priority is the gain that was shown. In the last, nothing is reset and no work is wasted, but each server drops up to 28,000 SYNs a
second, and commits under 100 Mbit/s for 11 s. Accepting them while the backlog consists of handshakes alone might be faster; that was not tried.

## What limits the rate

Three servers on one processor of a busy host; 3,000 trucks offer twice what 300 fast ones commit.

| Version | Share of that rate | Reopened connections in 24 s | Longest commit gap |
|---|---|---|---|
| Before (one run) | 17% | 34,891 | 13 s |
| With admission (two runs) | 61%; 65% | 1,684; 699 | 17 s; 15 s |
| The same while a profiler runs and the metrics are scraped (one run) | 42% | 286 | 16 s |
| Probably with a trial controller that waited 300 ms and cut less (one run) | 35% | 3,909 | 24 s |

An agent's urgent files of 100 kB took 0.27 s on the idle cluster. Under that load, 24 took 0.54 s at the median and 2.6 s at worst. Its backlog was saved 0.9 s after the load had ended.

The rest of the 90% is not idle time: the processor is saturated, and a slow truck costs more per byte. Before the longer batches and the predicted ACKs, 600 trucks of 0.52 Mbit/s
used the processor that 300 trucks of 2.3 Mbit/s use. 42% went to the packet threads, where each of 37,000 packets a second arrived alone and drew 0.55 ACKs, and 55% to the ingest, disk and peer
threads. Under overload, a slow truck's batches now wait for 1 s instead of 500 ms: together with the last controller, that gave 360 Mbit/s against 260. Longer ones would exceed the 1.25 s
after which a truck leaves a server.

In the simulation, whose capacity is that of the same slow trucks, 22 of 25 seeds reach 90%, and [three reach 87 to 89%](bugs/slow_trucks_collapse_throughput.md). Without admission those three reach 77 to 88%.

## Trucks of 0.2.1

3,000 of them took time slices for 45 s on a server whose memory admitted about 300: no file failed, and the longest gap between commits had a median of 27 s and a maximum of 38 s (one run).

A flag in `JoinPool` first announced that a truck obeys `Admission`. The version in `Hello` does that now, at no cost in bytes.

## A starved packet thread

Two tests of `tests/test_server_memory.py` failed at a load average of 100 on 24 processors. Both are now `exclusive`, with the same workloads, limits and assertions.

**The send beside 2,000 slow trucks** had been admitted, committed 12 times and reached 1.3 of 5 MB in its 15 s. Busy loops on the test's two processors reproduce that (four sends per row; times from `schedstat`):

| Busy loops | Until `opened` | Until saved | The packet thread ran; waited for a processor |
|---|---|---|---|
| None, on 16 shared processors | 0.1 to 0.3 s | 0.8 to 1.0 s | 0.2 to 0.3 s; at most 0.3 s |
| 8 | 0.3 to 0.7 s | 0.8 to 2.9 s | 0.1 to 0.5 s; 0.3 to 2.4 s |
| 16 | 0.3 to 5.0 s | Not within 30 s | 2.9 s; 27 s |

With a tenth of a processor the thread is never idle, and the limit falls to about its minimum of 128. The send is admitted as a newcomer, but commits only 0.1 to 2.5 MB in its slice of 5 to 8 s.
It then waits for a round, which 2,000 trucks and slices of at least 3 s stretch to about 45 s.

**The striping trucks** reached 2,904 connections instead of 3,000. The first guess, that a waiting truck opens no second connection, was wrong: another run held 4,000 while 1,636 trucks waited.
The link stalls 10 s after its truck's first packet, but `haul load` starts uploading once every truck is connected. That took 20.4 s instead of 7.6 to 9.2 s, so half of the trucks had lost the link before.
The assertion was right to fail. Admission does weaken the workload: in the run with 4,000 connections, only 1,019 trucks sent over 12 kB on both links.

## The rules as shipped

A packet thread admits as many pools as it can serve while its packets wait under 70 ms, and at least 128. The others take turns, in time slices of at least
3 s and rounds of about 15 s. Every second slice goes to a pool that has not sent recently, with small files first. While packets wait over 120 ms, most SYNs are dropped.

`Admission` tells a pool to wait. It then sends no new range, only a heartbeat every 4 s, and its links show the limit `server`. The server commits the bytes in flight, closes
the handles, and answers the next `Open` when the pool's slice starts. A truck of 0.2.1 gets the same slices, and is told only to reopen. Waiting does not restart the 61 s.

Uploads with a priority pass the queue, for up to half of the admitted pools, the highest first.

From three quarters of `limits.connections` on, trucks that send nothing keep only one connection. Each limit is divided evenly among the packet threads.
