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
| A pool enters the queue as of its last slice, at most 75% of a round ago, or 95% with a file of up to 256 KiB | Trucks with little to send pass those with a backlog, and cannot starve them | Exempting small files, which gained nothing in the first attempt |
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
