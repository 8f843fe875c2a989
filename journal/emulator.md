# One emulator for virtual and real time

## Problem

Congestion control is tuned in simulation, thousands of runs at a time, but the claim is about real
packets beside Linux. Both need the same links, or a simulated gain means nothing. The development
kernel has no netem, and netem has no middleboxes.

## Design

`emulator::Network` takes packets and a time and returns packets. The simulation drives it in virtual
time; `haul emulate` drives it from an event loop between UDP sockets or TUN devices.

- A queue computes a packet's departure time when the packet arrives, so a packet costs one event per
  link and a stalled queue costs nothing. A path without middleboxes joins its two links into one event.
- Pauses are measured in the emulator, from the server's DATA_ACKs and ACKs, and not by the endpoints.
  The same figure then exists for Linux and for haul. A gap ends only after 1 KiB, because keepalives
  inside TLS would otherwise hide a stall.
- The emulator reports its own worst lateness. Tests that bound a pause on real packets add ten times
  that value, so that an overloaded machine does not fail them and a quiet one gets no allowance.

Check against an independent emulator: the reference figures for Linux (Multipath TCP, BBR, default
sysctls) came from another implementation of the same workload format. One run each:

| Workload | Reference, s | This emulator, s |
|---|---|---|
| `clean` | 16.3 | 16.35 |
| `asymmetric` | 36.2 | 34.43 |
| `lossy` | 13.6 | 13.21 |
| `tunnel` | 27.0 | 27.54 |
| `driving` | 42.1 | 44.43 |
| `small_file` | 0.27 | 0.27 |
| `middlebox_inject_reset` | 28.5 | 28.59 |
| `middlebox_rewrite_sequence` | 17.5 | 18.75 |

## Large inputs

Each documented limit was tried at once. Everything was linear except outages, which were a list that
every packet scanned, and that the ideal time scanned for every outage boundary in each of 41 bisection
steps.

With 64 paths of 1,000 outages each, `--check` was stopped after 20 s. With sorted, merged intervals,
and a search that starts at 1 s and ignores later outages, it takes 0.12 s. With a 1 TB upload, where
every outage counts and only the intervals help, it takes 0.83 s.

Real-time forwarding spends 90% of its CPU time in the kernel and reaches about 900 Mbit/s. The
fastest reference workload needs about a tenth of that, so multi-queue TUN and offload headers were not
tried; segmentation offload would also hide the packet boundaries on which the links and middleboxes act.

## Files as people save them

95 variants of two workload files and 11 of a trace (byte order marks, CRLF, blank lines, other key
orders, numbers as text, comments) gave no crash and no silent misreading, apart from the documented
rule that `null` selects the default. Two were rejected needlessly: `"Reno"` and `"reno "`. Choices now
ignore letter case and surrounding whitespace unless that is ambiguous. Comments, trailing commas and
quoted numbers stay errors, with a line or a field name.

## What real packets found that the simulation had not

`middlebox_rewrite_sequence` paused for 3.4 s in one of three runs of the baseline, and for 5.5 s in one
of three with the new congestion control, while every simulated seed gave the same good result. That
workload has no random element, so all its seeds are one run. With 4 ms of jitter, 1 of 30 simulated
seeds paused for 5.7 s, and its capture showed a cumulative ACK that stood still at a segment which was
never sent again, behind a middlebox that does not translate SACK blocks. After the fix in the sender,
the longest pause in twelve such seeds was 0.5 s. Add jitter to a workload before trusting its seeds.

Timing on real packets needs a quiet host. `depot_exit` (200 Mbit/s) took 19.7 s at
22 simultaneous runs; a build a few minutes newer took 18.0 s at two, and the simulation 17.8 s.

## Generated workloads and the load generator

`benchmarks/generate_workloads.py DIRECTORY` writes random workloads that vary one condition each. `--scenario road`
combines varying rates, deep queues, handovers, small MTUs and middleboxes; `varied_road` adds lossless handovers,
throttling, satellites, shared cells or a recorded `--trace`. `arrival`, `crowded_wifi`, `dock` and `paused_hosts` are depots.

With real packets, several trucks need an emulator and a NAT router each. In `haul load`, a truck takes a new epoch after a temporary failure, and starts its files again. A `--workload` loses its NATs, and its times count from each
truck's first packet. Forged joins have, in equal parts, an unknown token, a bad HMAC, no third ACK, or are replayed.

| Field | Meaning |
|---|---|
| `live_connection_count` | Established at the end, at a server that still answers |
| `accepted_join_count`, `refused_join_count`, `unanswered_join_count` | Real joins, judged from their packets |
| `join_p99_ms` | From the SYN to the fourth ACK, without `--rtt-ms` |
| `small_saved_*`, `medium_saved_*`, `large_saved_*` | Time to saved, for files under 1 MB, under 10 MB and larger |
| `commit_gap_*` | Each connection's longest wait for a commit |
| `resume_*` | From a reset to the file's reopening |
