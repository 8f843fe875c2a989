# Entry servers under overload

This replaces the rules for load in [peer-links.md](peer-links.md#which-server-is-degraded). Its measure of delay stands. [Backlogs](backlog.md#the-router) have a later rule of their own.

## Problem

- 11 of 60 overload seeds stayed below 90% of their goodput. In one, 124 trucks opened 312 sessions within 18 s, although the servers
  sent only 20 redirections: each truck left any server whose commit took 1.25 s.
- On separate machines, a server at 100 Mbit/s sent 397 redirections in 45 s and lost only 123 of its 634 connections. Only busy sessions
  were asked, and each was redirected again every second.
- At twice the capacity of three servers, repair fetched 570 to 960 MB while about 4,000 MB were committed.

## Which signal shows load

| Signal | Verdict |
|---|---|
| Open writers | Credits divide a fixed budget among the trucks, so the count hardly depends on them |
| Committed bytes | A fast server commits more, and a saturated one less than it is offered |
| The delay of peer frames | Shows a saturated network, but not a saturated packet thread |
| The lateness of a timer | A loop with bounded turns is not late when it drops packets |
| Running and runnable time of the busiest thread, from `schedstat` | Chosen. It includes the wait for a processor |
| Sessions that had an open upload in the last second | Chosen, for servers that are all saturated |

## The changes in turn

Each row includes those above it. The sets of seeds differ, and the first rows rest on few.

| Change | Overload seeds below 90% |
|---|---|
| Before | 11 of 60 |
| A server reports no delay while the truck's other replicas answer and are saturated too. It moves busy sessions in proportion to its surplus, and asks idle ones too | 5 of 60 |
| Simulation: a turn takes a bounded amount of input, and a changed link rate applies to queued messages | 6 of 60 |
| A rise of the own session count must last 1.5 s, and sessions that are on their way count as moved | 38 of 600 |
| A delay counts as degradation only beyond what the session counts explain, and saturated servers get the sessions gradually. Simulation: requests are charged after appends are joined | 8 of 600 |
| Background repair yields on a saturated server; a past delay fades from at most 0.5 s; the append batcher | 19 in a sweep of 1,200 that was read before its end |
| A saturated server does not start the first attempt of `send` before the truck has confirmed its ordinal | 2 of 1,200; then 11 of nearly 10,000, the worst at 85% |
| Credit has two significant bits instead of one. Simulation: only packets are bounded per turn, and a slow CPU ends within a turn | 1 of 10,008, at 89.9% |

What each step showed:

- **Unbounded turns made convoys.** A turn took all of its input and then idled for its cost, up to a second, so over 200 files completed at
  once. A 0.2 s fault of the network also lasted for seconds, because departure times were fixed at the old rate. Bounded turns raised
  the baseline by about 5%, but split a file's packets into more appends, each of which was charged as a request.
- **Herding.** A server with all the trucks had three times the others' delay, counted as degraded, and sent all 124 to the next one. The
  worst seed had 41% of its goodput.
- **Overshoot.** The counts lag by seconds, so a gain of a quarter of the surplus per second oscillated until moves in progress were subtracted.
- **Counting sessions by their calls** gave a fifth too few on a server with long turns, until the calls kept a fixed rate.
- **The last per cent was batching.** `send` opened a file a round trip before its Seal. A replica that lagged answered once, and one
  that did not, up to three times: between 1.7 and 4.8 replies per file. An undisturbed baseline happened to batch best.
- **Credit.** Eleven trucks shared a budget of 40 opens as 2 each, which left the servers partly idle.
- **A review rejected the bound on peer frames**, which the real node does not have. Without it, a turn that began on a slow CPU lasted
  up to 10 s after the fault, until its remaining time was scaled too.
- A control without any disturbance passed 16 of 16 seeds before these changes. About a tenth of one measured interval's files are in flight at any time,
  so its edges still contribute several per cent of noise.

The one remaining seed repairs what a server missed in an outage of 9 s. Repair was not slowed further for it.

With the planted collapse (`unadmitted_opens_are_repeated`), 8 of 12 seeds save no file at all.

## Repair under overload

The first guess was the 128 MiB limit on retained appends, and the first design was backpressure from the slowest replica. Counters in
a real run showed otherwise. One silence of 400 ms, early in the run, made the entry servers forget that replica's appends. Its repairs
became urgent, since commits took over 600 ms anyway. Each then continued to the known size, which grew meanwhile, beside the appends.

| Change | Evidence |
|---|---|
| Appends wait for a silent replica while half of the limit is free | A scripted silence of 1 s needs no repair |
| A requested repair ends at its size, and continues only if no appends arrive | A scripted replica with slow syncs fetches 3.2 MB instead of 6.4 |
| On a saturated server, a repair becomes urgent after 3 s | Not measured alone |
| All three: `server_capacity.py production --mix 340x10`, one run on each of three machines | 62, 28 and 26 MB instead of 663, 571 and 962. The committed rate did not rise: 1.70, 1.55 and 1.55 Gbit/s against 1.71, 1.55 and 1.75 |

Backpressure was not built. The sessions' buffers hold seconds of traffic, so it would act too late, and a degraded replica would slow its peers.

In those runs, delay spikes of 0.5 s moved a tenth of the sessions. Between servers with saturated CPUs, a delay must now exceed the other's by 1 s more.

| Three servers on three cores, afterwards | Near the capacity, Gbit/s | At twice that load | Repair and handshakes at twice the load |
|---|---|---|---|
| Three machines of 8 vCPUs, shared with the generator; the better of two loads | 1.51, 1.80, 1.67 | 1.50, 1.48, 1.44 | 32 to 87 MB and 700 to 900 handshakes for 400 trucks, in the whole run |
| A later commit on an idle machine of 32 vCPUs, alternating | 1.97, 2.00, 1.49 | 2.00, 1.48, 1.35 | No repair, and 0 to 17 handshakes in the measured 8 s |

The slow runs at twice the load spend more on the packet threads (1.1 to 1.35 cores instead of 0.8). One at the lower load was slow too, so three runs do not settle the ratio.
In one of them the servers received 950 MB more than they committed, so 8 s were too short for their buffers. With one core and 20 s, six pairs on three
machines gave 95, 105, 103, 105, 91 and 118%. Those runs still had up to 3 MB of repair and 62 handshakes, and those at the lower load up to 18 MB and 28.

Beside 20 flooding trucks, the median 100 kB file took 0.16 to 0.35 s in 15 runs, and 0.14 to 0.35 s without them. The spread of the quiet runs is
not explained. Against the best of them, the median flooded run has a ratio of 1.46.

## A degraded server

| Fault | Before | After |
|---|---|---|
| One of 40 servers at 100 Mbit/s, with the first of these changes: connections that left | 19% in 45 s | 40% in 20 s |
| One of three servers with a seventh of its CPU time (`starved_server.py`): p99 over the ideal, three machines | 1.22, 1.38, 1.29 | 1.34, 1.25, 1.24 |

The second row shows no gain: trucks already left a starved server by their own timeouts. In the first, the server's delay of 140 to 320 ms
lay near the threshold, and the scan of idle sessions ended at the first one that stayed. It now passes 32; that was not measured on the fleet.
