# Figures of release 0.1.1

Superseded by docs/performance.md. Its ideal times and its load generator differ from the present ones; see verifiers.md.

Each section gives its command and hardware. `baseline` is the git tag of the first commit that did
the main job.

- [Time to saved on real packets](#time-to-saved-on-real-packets)
- [Generated workloads](#generated-workloads)
- [Fairness](#fairness)
- [One server](#one-server)
- [Cluster performance](#cluster-performance)
- [Agent](#agent)
- [Cost of `haul send`](#cost-of-haul-send)
- [Storage and export performance](#storage-and-export-performance)
- [TLS](#tls)
- [Operator commands](#operator-commands)
- [Emulator speed](#emulator-speed)

## Time to saved on real packets

All figures come from the [comparison benchmark](../docs/emulator.md#comparison-benchmark): real processes
in network namespaces, joined by the emulator's TUN devices, with every hash verified. haul runs with
its default settings, TLS and durable commits. Linux runs without TLS or `fsync`.
[Generated workloads](#generated-workloads) has the distribution over random networks, and
[fairness](#fairness) the share of a loaded cell.

Hardware: AMD EPYC, 32 vCPUs under KVM, Linux 7.3, shared with other load. In haul's runs the emulator's
worst lateness was 9 ms at the median and 43 ms at most.

### Reference workloads

Seconds from the first packet to the client's exit, median of three seeds (13 for haul on `driving`). The gap is the longest
pause in delivery in any of haul's runs. "Linux default" is the kernel's Multipath TCP with BBR and
default sysctls; "Linux best" is the fastest per row of that and four tuned settings with BBR or CUBIC
(`benchmarks/comparison/contenders.py`). TCP is the kernel's, with BBR. A timeout is 90 to 180 s.

    sudo benchmarks/compare.py WORKLOAD.json... --haul haul=build/release/haul --haul baseline=BINARY \
        --kernel mptcp-bbr,mptcp-bbr-timers,mptcp-bbr-buffers,mptcp-cubic-timers,mptcp-cubic-buffers,tcp-bbr

| Workload | Ideal | Target | haul (range) | Longest gap | `baseline` | Linux default | Linux best | TCP, best path |
|---|---|---|---|---|---|---|---|---|
| `clean` | 15.9 | 16.5 | 15.96 (15.94-15.97) | 0.12 | 16.3 | 16.6 | 16.1 | 25.3 |
| `asymmetric` | 17.7 | 20.0 | 18.62 (18.62-18.74) | 0.83 | 25.5 | 32.6 | 21.2 | 25.5 |
| `asymmetric`, 256 KiB receive buffer | 17.7 | 26.6 | 25.48 (25.47-25.50) | 0.09 | 25.7 | 117.7* | 60.3 | 25.5 |
| `lossy` | 12.4 | 13.2 | 12.79 (12.71-12.92) | 0.22 | timeout | 13.3 | 13.3 | 21.9 |
| `tunnel` | 22.3 | 23.0 | 22.65 (22.64-22.67) | 0.17 | 22.9 | 27.9 | 23.6 | 38.9 |
| `depot_exit` | 17.3 | 18.6 | 18.13 (17.94-19.19) | 0.13 | 18.8 | 21.9 | 21.7 | 76.6 |
| `fast_path_loss` | 24.5 | 30.0 | 25.48 (25.44-25.55) | 0.84 | 35.7 | 48.7 | 35.6 | 48.5 |
| `driving` | 26.7 | 30.0 | 29.83 (29.79-30.53) | 1.80 | 39.9 | 46.5 | 46.5 | 50.7 |
| `small_file` | 0.11 | 0.15 | 0.11 (0.10-0.15) | 0.06 | 0.34 | 0.29 | 0.24 | 0.09 |
| `middlebox_none` | 11.4 | 11.8 | 11.55 (11.50-11.55) | 0.17 | 11.8 | 11.9 | 11.6 | 17.1 |
| `middlebox_nat` | 11.4 | 11.8 | 11.54 (11.50-11.61) | 0.17 | 11.8 | 11.9 | 11.6 | 17.1 |
| `middlebox_split` | 11.4 | 11.8 | 11.53 (11.51-11.60) | 0.17 | 11.8 | 11.9 | 11.6 | 17.1 |
| `middlebox_drop_unseen_ack` | 11.4 | 11.8 | 11.54 (11.51-11.55) | 0.16 | 11.7 | 11.9 | 11.6 | 17.1 |
| `middlebox_inject_reset` | 11.4 | 12.5 | 11.66 (11.61-11.68) | 0.15 | 12.0 | 28.8 | 27.2 | fails |
| `middlebox_merge` | 11.4 | 13.0 | 11.61 (11.59-11.63) | 0.16 | 11.8 | timeout | timeout | 17.1 |
| `middlebox_rewrite_sequence` | 11.4 | 13.5 | 11.81 (11.56-12.02) | 0.16 | 12.0 | 35.7 | 22.3 | 17.1 |
| `nat_rebind` | 11.4 | 13.5 | 11.87 (11.85-11.94) | 0.21 | 12.3 | timeout | timeout | timeout |
| `middlebox_payload_flip` | 11.4 | 17.5 | 15.65 (15.30-16.03) | 0.17 | 15.8 | wrong bytes | wrong bytes | 17.1 |
| `middlebox_payload_swap_words` | 11.4 | 18.0 | 16.19 (16.05-16.34) | 0.17 | 16.6 | wrong bytes | wrong bytes | 17.1 |
| `middlebox_proactive_ack` | 11.4 | 17.5 | 11.50 (11.48-11.54) | 0.12 | 11.7 | 17.0 | 16.7 | 17.0 |
| `middlebox_strip_first_path` | 11.4 | 17.5 | 17.09 (17.07-17.11) | 0.17 | 18.1 | 17.1 | 16.8 | 17.1 |
| `middlebox_strip_second_path` | 11.4 | 17.5 | 17.12 (17.10-17.16) | 0.13 | 17.4 | 17.4 | 17.1 | 17.1 |
| `middlebox_strip_mid_stream` | 11.4 | 17.9 | 15.38 (15.36-15.45) | 0.15 | 16.5 | 28.6 | 27.2 | 17.1 |
| `middlebox_strip_all_then_outage` | 24.0 | 30.0 | 29.17 (29.16-29.23) | 0.46 | 29.4 | timeout | fails | 34.3 |
| `outage_55s` | 66.4 | 68.0 | 66.77 (66.68-66.79) | 55.20 | 67.5 | 131.2 | 67.2 | 123.5 |
| `outage_permanent` |  | 65 to 67 | exit 75 at 66.01 (66.00-66.01) |  | fails at 66.2 | timeout | timeout | timeout |

\* One of the three runs timed out.

10 of 13 runs of `driving` meet its target. The traces deliver only 0.25 MB/s at the end, so every 250 kB that is
copied or left unused earlier costs a second; the simulation takes 29.9 s. `small_file` is about 0.02 s
slower than plain TCP, which needs no TLS handshake and no disk sync.

The other columns come from an earlier run, in which they alternated with an older haul build, 22 at
a time (3 for `depot_exit`). haul's column was measured afterwards, up to 16 at a time. Host load moves the
short and the fast workloads most: at a median lateness of 26 ms, haul took 19.9 s for `depot_exit` and
0.19 s for `small_file`, and up to 0.5 s more on the middlebox rows. The `baseline` and Linux figures
for `small_file` are therefore pessimistic.

#### Their networks

Their files are not in this repository; `workloads/` has similar ones. Paths are given as Mbit/s and
RTT in ms, with a 100 ms queue unless stated.

| Workload | File | Network |
|---|---|---|
| `clean`, `small_file` | 150 MB, 256 KiB | 20/50, 10/70 and 50/10 |
| `asymmetric` | 60 MB | 20/30, and 10/700 with 5% loss |
| `fast_path_loss` | 60 MB | The same; the first path is down from 6 s to 16 s |
| `lossy` | 50 MB | 20/60 with 1% loss, 15/90 with 2% |
| `tunnel` | 60 MB | 20/50 and 10/70; the first is down from 5 s to 13 s |
| `depot_exit` | 180 MB | 200/10 with a 500 ms queue, which fails at 5 s; 20/50 and 10/70 |
| `driving` | 11 MB | Mahimahi's uplink traces `ATT-LTE-driving-2016` (60 ms) and `TMobile-UMTS-driving` (100 ms), 500 ms queues |
| `middlebox_*`, `nat_rebind` | 40 MB | 20/50 and 10/70, with the named middlebox on one or both. Those that alter payload or strip options leave one usable path, which the ideal time ignores. |
| `outage_*` | 40 MB | 20/50 and 10/70; both fail at 5 s |

### Cost

| Measure | Target | Result |
|---|---|---|
| Uplink bytes beyond the file and its 72-byte headers: TLS, retransmissions and copies | copies under 3% | `clean` 0.4%; `lossy` 1.8%; `asymmetric` 3.9%; `driving` 7.7% |
| 1,000 files of 100 kB over `clean` (`--file-count 1000`) | 90% of the bulk goodput | 10.69 s, or 99.4% |

The first row includes the retransmission of lost packets: 5% on one path of `asymmetric`, and queue
overflows in `driving`. `haul simulate` counts copies separately: 0.01% for `clean` and `lossy`, 0.8% for
`asymmetric` and 2.8% for `driving`.

### Simulation against real packets

    benchmarks/generate_workloads.py sample --count 40 --first-seed 900000
    sudo benchmarks/compare.py sample/*.json --kernel none --simulate --seeds 1

Over 40 workloads, the real time divided by the simulated time had a median of 1.013 and ranged from
0.93 to 1.22; 38 agreed within 10%. On real packets, the time over the ideal was 1.040 at the median
and 1.26 at worst. The outliers were a collapsing path and a shared cell, at a host load average of about 100.

## Generated workloads

Time to saved over the fair ideal on three sets of random workloads that were not used in development: two or
three links, files of 10 to 200 MB, default settings. The target is 1.10 at the median and 1.35 at
p99. The runs are in virtual time, so they do not depend on the hardware;
[Time to saved](#time-to-saved-on-real-packets) compares simulation with real packets.

    benchmarks/generate_workloads.py DIRECTORY --count 1000 --first-seed 300000
    haul simulate DIRECTORY/*.json --json

| Build | Workloads | Median | p90 | p99 | Worst |
|---|---|---|---|---|---|
| haul | 1,000 from seed 300000 | 1.02 | 1.09 | 1.31 | 2.19 |
| haul | 1,000 from seed 700000 | 1.02 | 1.10 | **1.42, miss** | 2.86 |
| haul | 2,000 from seed 1500000 | 1.03 | 1.09 | 1.32 | 2.29 |
| haul | 100 from seed 300000 | 1.02 | 1.08 | | 1.44 |
| `baseline` | 100 from seed 300000 | 1.24 | 4.29 | | 23.8 |

Every file was saved. The second set misses the p99 target: 11 of its workloads exceed 1.35, and 8 of
those are cells with a short queue in which the truck yields to BBR flows. Over all three, 33 of 4,000 exceed
1.35, so the p99 meets the target, narrowly. The rest of this page describes the first set.

| Scenario, 100 each | Median | p90 | Worst | Reinjected bytes: mean, worst | `baseline` median of 10 |
|---|---|---|---|---|---|
| `steady` | 1.01 | 1.03 | 1.04 | 0.0%, 0.2% | 1.06 |
| `lossy` | 1.03 | 1.07 | 2.19 | 0.0%, 0.1% | 6.23 |
| `driving` | 1.06 | 1.13 | 1.27 | 0.2%, 2.8% | 1.64 |
| `outages` | 1.02 | 1.04 | 1.09 | 0.5%, 2.7% | 1.23 |
| `departure` | 1.02 | 1.03 | 1.07 | 0.3%, 1.0% | 1.07 |
| `late_path` | 1.03 | 1.06 | 1.10 | 0.0%, 0.2% | 1.10 |
| `collapse` | 1.03 | 1.05 | 1.17 | 0.7%, 2.5% | 1.22 |
| `long_path` | 1.08 | 1.21 | 1.32 | 0.2%, 1.0% | 2.31 |
| `deep_queues` | 1.01 | 1.04 | 1.08 | 0.0%, 0.2% | 1.28 |
| `shared_cell` | 1.01 | 1.24 | 1.64 | 0.0%, 0.3% | 1.02 |

Six workloads exceed 1.35. Five are shared cells, where the truck can get
[less than its share](#fairness). In the worst, bursts of random loss during startup pass for a
policer, and the link responds to every loss for the next 30 s. On long paths the cost is startup,
which takes five round trips.

## Fairness

Three modems and three single-path bulk flows share one 30 Mbit/s cell at an RTT of 50 ms. The figure
is the upload's rate over the mean competitor's, for a 26 MB file; 1 is fair. The target is at most
1.2 with a 100 ms queue, at least 0.8 there against Reno and CUBIC, and at most 1.3 in the other rows.

Hardware: AMD EPYC, 32 vCPUs under KVM, Linux 7.3, shared with other load (load average 50 to 100).

### Real packets and kernel competitors

Median and range of 10 seeds. `--patch` changes the cell, as in
`--patch '{"bottlenecks": {"cell": {"queue_ms": 20}}}'`.

    benchmarks/compare.py CELL.json --kernel none --seeds 10

| Cell | Reno | CUBIC | BBR |
|---|---|---|---|
| 100 ms queue | 1.03 (0.93-1.56) | 0.98 (0.67-1.68) | 0.66 (0.45-1.04) |
| 20 ms queue | 1.08 (0.79-1.36) | 0.88 (0.61-3.56) | 0.35 (0.31-0.53), 5 runs |
| 500 ms queue | 0.81 (0.21-1.17) | 0.91 (0.41-1.52) | 0.93 (0.52-2.12) |
| Policer with a 100 kB burst | 0.98 (0.80-1.16) | 0.99 (0.76-1.57) | 0.15 (0.14-0.17), 3 runs of an earlier build |
| 100 ms queue, competitors start 8 s earlier | 1.10 (0.85-1.86) | 1.04 (0.84-1.47) | 0.63 (0.54-0.84) |
| Rate from an LTE driving trace, 500 ms queue, 5 MB | 0.93 (0.82-9.99) | 0.68 (0.56-2.53) | 0.82 (0.56-1.23) |
| 100 ms queue, Linux MPTCP with the competitors' algorithm | 2.06 (1.42-2.73) | 2.43 (2.11-5.12) | 2.21 (1.97-2.57) |
| 100 ms queue, `baseline` (LIA) | 0.84 (0.56-1.23) | 0.98 (0.52-1.71) | 1.06 (0.66-1.20) |

- The medians meet their targets; single runs do not. One run in the trace-driven cell took 10 shares.
- **The 20 ms queue meets its target only on a reasonably punctual host.** A series of an earlier build,
  with emulator delays of up to 25 ms, had a median of 2.01 against Reno.
- Against BBR behind a policer or a 20 ms queue, the upload is slow: the 26 MB take two to three
  minutes behind the policer, where a fair share needs 29 s.

### Simulation

Mean and range of 10 seeds; 30 in the first row and 3 against the policed BBR. The
competitors are models of the kernel's algorithms.

    haul simulate CELL.json --runs 10

| Cell | Reno | CUBIC | BBR |
|---|---|---|---|
| 100 ms queue | 1.09 | 1.19 | 0.87 |
| 20 ms queue | 1.04 (0.72-3.33) | 0.71 (0.62-0.85) | 0.15 (0.14-0.16) |
| 500 ms queue | 0.87 (0.85-0.89) | 0.93 (0.69-1.45) | 1.28 (0.78-3.08) |
| Policer | 1.06 (0.88-1.23) | 1.09 (0.93-1.37) | 0.16 |
| Competitors start 8 s earlier | 1.02 (0.69-1.32) | 0.80 (0.42-1.12) | 0.73 (0.50-1.09) |
| One competitor, 52 MB | 1.03 (0.79-1.16) | 0.67 (0.52-0.81) | not measured |
| Eight competitors, 12 MB | 0.76 (0.66-0.87) | 1.22 (0.87-2.77) | not measured |
| Rate from an LTE driving trace, 500 ms queue, 5 MB | 1.09 (0.85-1.78) | 0.89 (0.67-1.15) | 0.88 (0.70-1.35) |
| Eight rotations of that trace, 16 runs | 1.00 (0.67-1.53) | 0.67 (0.39-1.01) | not measured |
| Eight rotations of a UMTS driving trace, 3 MB, 16 runs | 1.24 (0.96-1.65) | **1.40** (0.80-4.54) | not measured |
| The LTE rotations with one modem, 16 runs | 1.18 (0.49-3.04) | 0.62 (0.38-1.14) | not measured |
| The UMTS rotations with one modem, 16 runs | 1.04 (0.56-1.59) | 0.95 (0.52-3.90) | not measured |

The figure in bold exceeds 1.3: in the slow UMTS cell, the minimum windows of three subflows are near a
whole share. With other rotations, queues and numbers of competitors, one modem took **1.38** shares from Reno in that cell.

## One server

The real `haul serve` over veth with 1500-byte packets and no offloads, with TLS, SHA-256 and
`fdatasync`, loaded by [`haul load`](../docs/testing.md#load-generator). The server and the softirq of its packets share
`--cores` processors, and all their non-idle time counts. Each command needs root:

    benchmarks/server_capacity.py SCENARIO --moderation-us 50 --directory DISK_DIR [OPTIONS]

`--moderation-us 50` delivers packets in batches, as a NIC does. The main scenario is `production`.
Servers have the package's capabilities; `--capabilities net_raw,net_admin,bpf` adds the
[IP bypass](../docs/networks.md#the-packet-network), which the figures of other scenarios have unless stated. Cells are the median (range) of three
runs; a single number is one run.

| Host | Hardware | Use |
|---|---|---|
| A | AMD EPYC family 25 **without AVX-512**, 32 vCPUs under KVM, Linux 6.18, otherwise idle | Every figure but the next section's. Its kernel has Multipath TCP turned off |
| B | AMD EPYC family 26, 32 vCPUs under KVM, Linux 7.3, shared with other load | Runs beside the peer |

### Against the kernel

The peer, `benchmarks/peer_ingest.cc`, is kernel Multipath TCP with OpenSSL, SHA-256, `O_DIRECT` and
`fdatasync`. `--systems peer,haul --runs 3` alternates them. Other load on host B lowers both columns,
so only the ratio is meaningful, and its range is wide.

| Measure | Options | Peer | haul | Ratio by pair | Target |
|---|---|---|---|---|---|
| Gbit/s per CPU-second, 4 connections | `throughput` | 1.85 (1.40-2.32) | 2.16 (1.97-3.15) | 1.35 (1.07-1.54) | 1.5, missed |
| The same, 400 connections | `--connections 400` | 1.29 (0.86-1.32) | 1.77 (1.71-2.48) | 1.4 (1.30-2.90) | 2, missed |
| The same, 2,000 at 0.5 Mbit/s, evenly paced | `--connections 2000 --truck-mbit 0.5` | 0.71 (0.26-0.98) | 0.93 (0.90-1.02) | 1.3 (1.04-3.48) | 2, missed |
| Joins per CPU-second | `joins --connections 8000 --join-rate 25000` | 34,500 (18,900-38,000) | 44,200 (22,500-45,400) | 1.2 (1.19-1.28) | 2, missed |
| kB per idle connection | `memory --connections 5000 --cores 2` | 29.3 | 8.1 | 0.28 | 0.5, met |

### Cost per byte

Committed Gbit/s per CPU-second on one core (`throughput --seconds 3`).

| | 4 connections | 400 connections | 2,000 at 0.6 Mbit/s, 55 ms |
|---|---|---|---|
| `baseline` | 2.07 (1.72-2.17) | 1.20 (1.00-1.32) | |
| haul | 2.98 (2.73-3.18) | 2.46 (1.93-2.77) | 1.15 (1.06-1.19) |
| With only `CAP_NET_RAW`, as the package runs it | 2.60 (2.32-2.61) | 1.73 (1.60-1.79) | |
| An interrupt per packet (`--moderation-us 0`) | 2.67 (2.50-3.01) | 1.10 (0.98-1.26) | |
| Three replicas, CPU of all three (`--replicated`) | 0.85 (0.84-0.87) | | 0.27, on 4 cores |

With 400 connections the profile on host B is 33% kernel receive and interrupts, 8% sending ACKs, 6%
AES-GCM, 8% SHA-256, 5% copies and 5% `malloc`; most of the rest is protocol code that misses the
cache on each connection. Twice the peer leaves 1.76 CPU-s per GB, of which the kernel's receive path
alone takes 0.9 at best. Slow trucks are the worst case: a subflow's packets are further apart than an
ACK may be delayed, so most get their own ACK, from the peer too, and an ACK costs three times a
reception. Plan for 1 Gbit/s of them per core. An overloaded core coalesces its ACKs: offered 2 Gbit/s
with an interrupt per packet, it commits 0.80 (0.72-1.04).

A join takes 3.2 packets in each direction against the peer's 2.2. In a profile on host B, the kernel
is 59% of its cost (30% receiving and interrupts, 19% sending, 9% page faults and other calls) and the
shard's own code 41%, mostly cache misses on the connection; the HMACs are 3%. Twice the peer's rate
allows 14.5 µs per join, and the kernel's part of the measured 23 µs is already 13.

The last three rows of the table and the next section predate the coalescing of ACKs.

### Scaling

| Cores | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Gbit/s, 400 connections | 2.1 | 3.9 | 7.2 | 6.2, with 4.2 cores busy |
| Subflow replacements per second, 25,000 per core offered (`rejoins`) | 25,000 | 49,800 | 82,600 | 107,800 |

At 8 cores something other than the server's processors is the limit; it was not isolated. The link's
single queue dropped packets in the `rejoins` runs from 2 cores on, and the runs on 4 and 8 cores were
overloaded: joins timed out, and 618 were refused on 8. A replacement is a join, a REMOVE_ADDR and two
RSTs. Joins alone cost less: 54,200 (50,500-55,300) per CPU-second
(`joins --connections 8000 --join-rate 30000`).

### Join storm

`storm --cores 8 --load-threads 16 --truck-mbit 5 --connections N`: 9,000 real and 100,000 forged joins
a second, beside 100 uploads. Join time covers two passes through the server, each of which waits up to
1 ms for its ring, and one through the generator. The target is a p99 under 5 ms.

| Connections | Seconds | Real joins refused or unanswered | Forged joins attached | Join p50, p99 | Uploads lose | Busy cores | Resident |
|---|---|---|---|---|---|---|---|
| 2,000 | 10 | 0 of 90,000 | 0 of 1.0 million | 2.0, 3.5 ms | 0% | 2.7 | 0.47 GB |
| 20,000 | 10 | 0 of 90,000 | 0 of 1.0 million | 2.2, 4.4 ms | 1.2% | 3.1 | 0.58 GB |
| 200,000, two runs (`--seconds 60`) | 64 | 0 of 576,000 | 0 of 6.4 million | 2.3, 4.2 and 4.3 ms | 0% | 3.3 and 3.4 | 1.42 and 1.47 GB |

The target is met. The server needs its cores to itself: where other load shares them, joins time out.

### Other limits

| Measure | Options | Result | Target |
|---|---|---|---|
| 3,000 trucks are reset at once; the last resumes after | `reconnect --connections 3000 --cores 8 --load-threads 16 --rtt-ms 55` | 0.89 s (0.63-1.18) | 3 s, met |
| Saved files of 100 kB per second | `small-files --connections 50 --cores 4 --seconds 3` | 11,460 (9,930-12,220) | 5,000, met |
| Gbit/s committed on three replicas that share 12 cores | `throughput --replicated --cores 12 --threads 2 --connections 400 --load-threads 8 --seconds 3` | 6.3 (5.9-6.5) | A busy server's 4, met |
| Growth of the resident size: 2,000 unlimited trucks with 3% loss, two runs side by side | `overload --connections 2000 --cores 2 --rtt-ms 100 --load-threads 8` | 223 and 237 MB, at 0.94 and 0.98 Gbit/s, no failed file, longest commit gap 3.3 s | The limit of 268 MB, met |

The memory limit does not cover the idle process (88 MB with two packet threads), idle connections or
pending handshakes.

## Cluster performance

| Measure | Target | Measured |
|---|---|---|
| Committed throughput per server, 40 servers against 5 | at least 85% | 130%; 97% of the best size (20) |
| p99 time to saved over the ideal at shift change, 10 MB and more | 1.25 | 1.13 |
| p99 until the trucks of a dead or paused server commit again | 3 s | 1.7 to 2.2 s; 2.6 s for a whole zone |
| p99 time to saved of 100 kB, beyond serialization + 2 RTT | 50 ms | 40 servers: 1 ms at half the fleet's peak byte rate; **missed** at the full rate (86 and 134 ms), where the test network is the limit |
| Rise of p99 commit latency with one slow replica | at most 20% | 7% to 19% on an idle host. On virtual machines 7% to 12% of the truck's wait, but **16% to 44%** of the part that is not its link |
| Committed bytes lost, wrong answers | 0 | 0 |

Linux MPTCP has no counterpart to these figures, and `baseline` was not measured as a cluster.

### Separate machines

Each server, generator and export sink has its own virtual machine (4 vCPUs unless stated, AMD EPYC, Linux 7.3,
8 GiB of disk), at least 2 ms apart, with servers in three zones and the map in etcd. Trucks use the
`udp` network. The machines are joined by user-space tunnels, which take more CPU time than haul
does, and their speed varies by up to a factor of 2. The figures show scaling and recovery, not what
a server can do on real hardware.

`benchmarks/run_fleet.py` runs one role on one host. Copy the plan directory to every host, and
collect the `*.jsonl` files afterwards:

    run_fleet.py prepare --servers HOST... --etcd HOST... --sinks HOST...
    run_fleet.py etcd N --data-dir DIR
    run_fleet.py sink N > sink.jsonl
    run_fleet.py serve N --data-dir DIR --export \
        --set 'cluster.replacement_timeout="30s"' --set 'cluster.export_delay="20s"'
    run_fleet.py init
    run_fleet.py monitor --duration 500 > monitor.jsonl
    run_fleet.py load N --start-at UNIX_TIME --duration 310 --drain 130 --verify 0 OPTIONS > load.jsonl
    run_fleet.py report --arrivals 0 120 --fault 62.7,78,SERVER_IP

#### Fleet load

There is one generator per server, each with `--trucks 300 --rtt-ms 55 --forged-join-rate 2500`. At 40
servers that is 12,000 trucks, 200,000 live connections, 9,000 joins and 100,000 forged joins per
second, and 9 Gbit/s, the fleet's full 96 TB a day. A single server's peak of 4 Gbit/s is measured
[on one host](#other-limits). Files are 10 kB to 80 MB, and 1% of the connections get 10% of them. Every file is exported
to a sink that checks its SHA-256, and evicted.

| Generators | `OPTIONS` |
|---|---|
| One in four: a depot, which rejoins at 60 s | `--connections 300 --truck-mbit 50 --file-rate 4 --busy-connections 1 --reconnect-at 60` |
| The others: on the road | `--connections 6567 --truck-mbit 8 --file-rate 2.6 --join-rate 300` |

Time to saved in seconds, as median / p99 / worst, one run each; the rate is that after the
ramp. It includes waiting behind the
truck's other files, and so does the ideal: serialization at the truck's rate, plus one RTT. No file
of these intervals was unsaved. The 40-server row has servers with 8 vCPUs. It covers the files queued in the first 120 s of the
fault run below, which include the power cut and the destroyed server. The other rows are from release 0.1.0.

| Servers | Connections | Gbit/s | Under 200 kB | To 10 MB | 10 MB and more | The last over the ideal |
|---|---|---|---|---|---|---|
| 5 | 20,301 | 1.2 | 0.12 / 6.0 / 9.9 | 0.62 / 7.7 / 12 | 13 / 79 / 81 | 1.02 / 1.26 / 1.40 |
| 10 | 46,869 | 2.5 | 0.13 / 2.6 / 37 | 0.68 / 9.4 / 57 | 27 / 79 / 83 | 1.02 / 1.08 / 1.12 |
| 20 | 93,438 (19 generators) | 4.5 | 0.15 / 4.4 / 52 | 0.77 / 8.0 / 19 | 34 / 80 / 126 | 1.02 / 1.08 / 1.16 |
| 40 | 200,010 | 9.0 | 0.13 / 5.0 / 113 | 0.77 / 9.6 / 71 | 35 / 81 / 147 | 1.02 / 1.13 / 1.75 |

With five servers one zone has a single server, which then holds a copy of everything. In another
40-server run, three generators lost half of their vCPUs to the hypervisor, and the p99 of the last column was 1.28.

#### Faults at shift change

40 servers under the load above, with `--outage-at 215`.
A *gap* is a truck's longest time without a commit, as median / p99 / worst. It includes idle trucks
that get a file later and only then find their server gone.

| Second | Fault | Gap of its trucks, s | Recovery |
|---|---|---|---|
| 60 | 3,000 trucks rejoin | | The busy ones resume within 0.4 s |
| 63 | Power cut of one of the busiest servers, for 15 s | 1.5 / 1.7 / 1.7 (66 trucks) | Three copies within 23 s of its start |
| 101 | Another is destroyed | 1.5 / 1.7 / 1.7 (43) | Three copies after the 30 s timeout and a handoff of at most 12 s, which copied 2.8 GB |
| 153 | A third is paused for 10 s | 1.5 / 2.2 / 2.2 (43) | |
| 171 | A zone of 13 servers and one etcd member are isolated for 35 s | 1.6 / 2.6 / 5.0 (1,404); of other trucks, 0.3 / 2.9 / 6.5 | 26 servers carry 9 to 10 Gbit/s; no replacement starts; three copies about 35 s after the end |
| 215 | A third of the trucks lose every link for 90 s | | Their uploads fail after 61 s and are retried. After the links return, depots commit within 0.5 / 0.9 / 1.1 s and the others within 4.0 / 8.5 / 9.6 s |

The last figures come from generators that reopen 2,189 connections each on three threads
([evidence](../journal/fleet-scale.md)). During the handoff the committed rate stayed between 8.4 and
9.0 Gbit/s. All 36,790 files were saved, and no forged join attached. The sinks received 53,922 objects
(352 GB) with the right hash.

The [history checker](../docs/testing.md) ran beside the load and found no violation in 492,181
observations; the servers stopped before it had read every file again. It found none in 362,943 on six
servers, through power cuts of one server and of all, full and one-way partitions and an empty disk.

#### Throughput against server count

12,000 trucks in all and no export. Each generator offers more than a server takes:
`--busy-connections 24 --file-rate 3 --truck-mbit 50 --rtt-ms 20 --duration 20`.

| Servers | 5 | 10 | 20 | 40 |
|---|---|---|---|---|
| Committed Mbit/s per generator, three runs | 605, 499, 573 | 727, 687, 717 | 775, 769, 763 | 734, 746, 746 |
| In all, Gbit/s, median | 2.9 | 7.2 | 14.6 | 29.1 |

Five servers are limited by the single server of one zone. At 20 and 40 the results of one generator
were lost with its machine; the total omits it. Some small disks filled and refused uploads.

#### Small files

40 servers under the fleet load for 120 s, with the shift change at 60 s. Each generator's host runs a
second one, with `--connections 100 --file-size 100kB --file-rate 5 --truck-mbit 8 --rtt-ms 55`. Cells are the median / p99
in ms of its 24,000 files, after serialization plus *one* RTT; the target allows 105. One run each.

| Fleet load | vCPUs per server | Beyond the ideal | From the last byte to the completion, at the server | A bare UDP echo between servers |
|---|---|---|---|---|
| Half the file rates: 4.6 Gbit/s, with all connections and joins | 8 | 15 / 56 | 12 / 39 | 4 / 15 |
| Full: 9 Gbit/s | 4 | 34 / **141** | 25 / 89 | 6 to 9 / 24 to 37 |
| Full, with three starved generators | 8 | 23 / **189** | 17 / 81 | 7 / 27 |

A file needs three round trips of that network: the truck's, the data's to the replicas, and the
completion's. At the full rate the tunnels take more CPU time than the server does.

The first file on a connection takes about 25 ms longer, for slow start. The fleet generators' own files
of 50 to 150 kB are nearly all of that kind, and share their threads with the joins. At half the rate they needed
46 / **188** ms on the road and 28 / 100 ms in depots; most of the slowest came in the 20 s after all
connections had opened.

### One slow replica

One of three servers, in turn, has a slow disk, beside 60 Mbit/s of bulk uploads. Commit latency is
the time to saved of 100 kB files on open connections, and the healthy intervals between the faults are the control.
Cells are the p99 in ms while healthy and while one is slow, and its rise.

**One idle host** (A above), where every sync of the slow server takes 100 ms more; about 7,000 files per figure:

    cmake --build build/release --target slow_sync
    PYTHONPATH=tests benchmarks/slow_replica.py

| Run | No added RTT | 55 ms RTT | 55 ms RTT, minus the time on the link |
|---|---|---|---|
| 1 | 9.4, 10.4: 10% | 83.9, 83.6: 0% | 7.5, 8.0: 7% |
| 2 | 9.7, 10.9: 13% | 82.4, 82.8: 1% | 6.5, 7.8: 19% |
| 3 | 9.8, 11.5: 17% | 81.9, 82.9: 1% | 7.8, 8.5: 9% |

The margin is small: healthy intervals differ from each other by up to 12%, and the first by up to 39%.

**Virtual machines**, with the slow disk capped at 100 operations per second for 19 s of every 40 s. Each server has two generators, with
`--connections 100 --file-size 100kB --file-rate 15` and either `--rtt-ms 55 --truck-mbit 50` or
`--truck-mbit 1000`. Three clusters, two runs each:

    run_fleet.py --output-dir RECORDS compare START,END...

| Cluster | No added RTT | 55 ms RTT | 55 ms RTT, minus the time on the link |
|---|---|---|---|
| 1 | 32, 38: 16%; 34, 45: 32% | 97, 103: 7%; 99, 111: 12% | 25, 32: 28%; 28, 40: 44% |
| 2 | 37, 45: 21%; 44, 54: 20% | 101, 110: 8%; 106, 118: 11% | 30, 38: 25%; 35, 47: 33% |
| 3, where a server and the generator lost 1.7 of 4 vCPUs to the hypervisor | 208, 319: 53%; 191, 321: 68% | 271, 378: 40%; 264, 379: 43% | 200, 307: 54%; 193, 308: 59% |

No commit waits for the slow disk, but it then needs both other replicas, so a delay of either is no
longer hidden. The third cluster in effect has two slow replicas. A server that is short of CPU also delays the
trucks that enter at it, by up to 0.8 s in [a test](../journal/slow-replica.md).

### CPU cost of replication

CPU-seconds per committed GB, summed over the servers, with the kernel's time in their threads. One
server and three alternate on one of the virtual machines above, over loopback, with the generator.

    PYTHONPATH=tests benchmarks/replication_cost.py 4
    PYTHONPATH=tests benchmarks/replication_cost.py 2000 --mbit 300

| Load | One server | Three replicas | Factor |
|---|---|---|---|
| 4 connections, 1 Gbit/s | 3.7, 3.5, 3.9 | 12.6, 12.1, 12.9 | 3.4 |
| 2,000 connections, 0.3 Gbit/s | 11.5, 10.9, 10.4 | 40.1, 43.8, 44.0 | 4.0 |

Each byte is hashed and written three times, and encrypted, sent and decrypted twice more. These
rates are far below saturation, so wake-ups are a large part of both columns.

### Growth with the server count

**Real processes** on one machine with etcd (AMD EPYC, 32 vCPUs under KVM, Linux 7.3, load average
about 80), with 100 files of 100 kB per server; one run each.

    PYTHONPATH=tests benchmarks/local_cluster_scale.py 5 10 20 40

| Servers | 5 | 10 | 20 | 40 |
|---|---|---|---|---|
| Start of the cluster, s | 2.7 | 2.8 | 4.1 | 6.0 |
| Idle messages per server and second | 2.0 | 2.1 | 2.0 | 2.0 |
| Idle CPU per server, % of a core | 0.2 | 0.2 | 0.2 | 0.2 |
| CPU of etcd, % of a core | 5 | 8 | 11 | 16 |
| Restart until ready, s | 0.2 | 0.4 | 2.2 | 0.7 |
| Add a server, s | 2.4 | 2.4 | 2.2 | 2.3 |
| Remove a dead server, s | 1.9 | 2.2 | 2.0 | 2.2 |

**In simulation**, the production nodes and stores with 300 trucks per server and one 1 kB file from
each. Uploads enter at a random server, without the transport; etcd is not modelled. 400 servers take
10 minutes and 10 GB.

    build/release/cluster_scale 400

| Servers | 5 | 40 | 100 | 400 |
|---|---|---|---|---|
| Trucks | 1,500 | 12,000 | 30,000 | 120,000 |
| Replicas of the busiest server over the mean | 1.01 | 1.13 | 1.15 | 1.27 |
| Idle messages per server and second | 2 | 2 | 2 | 2 |
| Messages per upload | 19 | 24 | 24 | 26 |
| Cold start of all, messages per server | 20 | 133 | 333 | 801 |
| Restart after 10 s: ms until current | 31 | 32 | 32 | 32 |
| The same: records examined / files fetched | 186 / 93 | 174 / 87 | 156 / 78 | 202 / 101 |
| Empty disk: records examined / files fetched | 1,970 / 985 | 1,874 / 937 | 1,824 / 912 | 1,878 / 939 |
| Add a server, thousand messages in all | 1.6 | 2.2 | 3.1 | 4.5 |
| Replace a lost server, thousand messages in all | 1.8 | 3.7 | 6.5 | 5.1 |

Two things grow with the server count. A starting server exchanges a few messages with each peer,
once. And anti-entropy visits one peer per second, so a replica that missed an upload without
restarting may need as many seconds as it has peers to learn of it.

## Agent

    sudo benchmarks/agent_cost.py

The `packet` network, with every stored hash verified in the backlog and CPU runs. Median and range of
three runs on an AMD EPYC with 32 vCPUs under KVM: idle for the CPU row, shared with other load for the
rest. `baseline` has no agent, and Linux no counterpart.

| Measure | Target | Result |
|---|---|---|
| Peak memory with 100,000 queued files | 64 MiB | 49.3 MiB (48.8-50.0) |
| CPU at 98.5 Mbit/s over three emulated links | 10% of a core | 8.0% (8.0-8.4); 11.5% on a busy machine |
| Idle traffic on a metered link, from one hourly check-in of 3,125 bytes and the 40 s after it | 1 MB a day | 83 kB a day |
| A 100 kB incident clip behind a backlog that fills two modems, until saved | 2 s | 0.64 s (0.57-0.66) |
| Wi-Fi returns, until the modems are idle under `prefer_unmetered` | 5 s | 0.63 s (0.62-0.95) |
| `--once` with 1 file of 100 bytes | | 0.10 s (0.09-0.11) |
| `--once` with 10,000 | | 2.2 s (1.7-2.5) |
| `--once` with 100,000 | | 12.8 s (12.8-27.1) |
| `--once` with 2,100,000 in memory, past the limit (`--scenario backlog-2100000`), one run | | 259 s, with a peak of 493 MiB |

## Cost of `haul send`

    sudo benchmarks/client_cost.py --scratch-dir /dev/shm

Each run starts a new server on the `packet` network, checks every reported hash and reads the last file back. Times count from the start
of the process; *first open* includes the first file's hashing pass. CPU time includes the kernel's.
Hardware: AMD EPYC, 32 vCPUs under KVM, Linux 7.3; files and server data in memory. Medians of three runs.

### Over a truck's links

Three emulated paths of 30, 15 and 60 Mbit/s, with RTTs of 50, 70 and 10 ms.

| Files | First open | Elapsed | `baseline` | CPU | Share of a core | Peak memory |
|---|---|---|---|---|---|---|
| 1 × 100 MB | 0.17 s | 8.30 s | 8.72 s | 1.43 s | 17% | 30 MiB |
| 1,000 × 100 kB | 0.07 s | 8.21 s | 8.56 s | 1.94 s | 24% | 29 MiB |

Small files reach the goodput of one large file. `haul send` exceeds the 10% of a core that `haul agent` aims for:
half of the time is the kernel sending packets and waking the event loop, and waking less often costs
throughput on short paths ([journal/client-cpu.md](../journal/client-cpu.md)).

### Without a link limit

Three veth links through a router namespace. The client's CPU time includes the kernel's forwarding.

| Files | First open | Elapsed | `baseline` | CPU | Peak memory |
|---|---|---|---|---|---|
| 1 × 1 kB | 0.03 s | 0.04 s | 0.16 s | 0.02 s | 18 MiB |
| 10,000 × 1 kB | 0.05 s | 1.27 s | 2.50 s | 1.56 s | 24 MiB |
| 100,000 × 1 kB, loaded machine | 0.28 s | 11.3 s | | 11.0 s | 47 MiB |
| 32 × 80 MB | 0.12 s | 11.4 s | 14.7 s | 15.8 s | 34 MiB |
| 1 × 800 MB | 0.77 s | 4.56 s | 5.64 s | 5.31 s | 30 MiB |
| 1 × 8 GB, loaded machine | 9.3 s | 72 s | | 67 s | 40 MiB |

Hashing runs at about 1 GB/s, and is repeated when `haul send` runs again to resume. The transfer is
limited by the one packet thread, at 1.7 to 1.8 Gbit/s with 1,500-byte packets.

`sudo benchmarks/size_limit.py 1099511627776` hashes a sparse 1 TiB file in 844 s and sends its first GiB with
161 MiB of memory; 4 TiB take 3,357 s and 318 MiB. One run each, on a busy machine.

### `haul pipe`

`haul pipe --network udp` with TLS on loopback, from and to files in memory, compared afterwards. The
client's elapsed time: 1 kB in 0.03 s, 100 MB in 0.13 s (0.13-0.16) and 1 GB in 0.94 s (0.91-1.11), with
at most 50 MiB of memory.

## Storage and export performance

AMD EPYC, 32 vCPUs under KVM, Linux 7.3, ext4 without a journal on a virtio disk. The machine was
shared with other load (load average 60 to 90), so times are upper bounds. Cells are the median and
range of three runs. `cmake --build build/release` builds the benchmark programs.

### The store without a network

    build/release/storage_benchmark DIRECTORY seconds=3 OPTIONS [sync_ms=5]

CPU time is that of the process, and covers the copy, CRC-32C, SHA-256, writes, syncs and the index.
`sync_ms=5` adds 5 ms to every flush.

| Load | `OPTIONS` | Measure | Native flush | 5 ms flush |
|---|---|---|---|---|
| 4 uploads, 4 Gbit/s | `upload_count=4 gbit_per_s=4` | CPU-s/GB | 1.02 (0.99-1.13) | 1.16 (1.12-1.23) |
| 2,000 uploads, 4 Gbit/s | `upload_count=2000 file_size=8e6 gbit_per_s=4` | CPU-s/GB | 0.72 (0.71-0.75) | 0.80 (0.79-0.80) |
| Files of 100 kB at full speed | `upload_count=400 file_size=1e5` | Files/s | 11,058 (10,490-11,843) | 7,569 (7,498-9,033) |
| | | CPU-s/GB | 0.83 (0.82-0.84) | 0.93 (0.82-0.97) |
| | | p99 from last byte to completion, ms | 69 (60-80) | 95 (68-187) |

SHA-256 is the largest cost, and depends on how many uploads share a batch
(`storage_benchmark hash`):

| Uploads in a batch | 1 | 2 | 4 | 12 | 16 |
|---|---|---|---|---|---|
| CPU-s/GB | 0.72 (0.71-0.91) | 0.48 (0.47-0.56) | 0.50 (0.48-0.69) | 0.38 (0.35-0.53) | 0.28 (0.28-0.46) |

The parallel hash needs x86-64 with the SHA instructions or AVX-512, and `libipsec-mb-dev` 1.3 at
build time. Without them every upload costs what the first column shows, or more.

### A server with many stored uploads

    benchmarks/large_store.py --export-seconds 4 --file-count N

A real `haul serve` with files of 1 kB from 300 trucks. Command times include the process start and
the TLS handshake.

| Stored uploads | 100,000 | 1,000,000 |
|---|---|---|
| Index on disk, MB | 79 | 792 |
| Start-up after SIGKILL, s | 0.10 (0.07-0.17) | 0.33 (0.18-0.34) |
| Memory after start-up, MB | 24 | 43 (43-46) |
| `get` of one file, s | 0.05 (0.04-0.08) | 0.12 (0.05-0.14) |
| `list --truck`, s | 0.05 | 0.11 (0.08-0.11) |
| `list --json` of everything, s | 0.94 (0.91-1.05) | 11.2 (10.7-13.1) |
| Export of that backlog to tmpfs, files/s | 1,026 (976-1,232) | 1,161 (603-1,673) |
| Peak memory during the export, MB | 44 (44-51) | 67 (66-69) |

### Index growth

    build/release/index_growth DIRECTORY N

The store alone takes N uploads of 900 trucks through export and eviction; one in 16 has data. The
larger size was run once.

| Records | 1,000,000 | 10,000,000 |
|---|---|---|
| Index on disk at the end, MB | 735 (733-739) | 7,328 |
| Its peak, during a merge, MB | 851 (847-1,257) | 9,475 |
| Peak memory of the run, MiB | 120 (116-135) | 353 |
| Finding one version, ms | 1.0 (0.6-1.8) | 1.1 |
| Listing everything, s | 6.6 (4.2-8.6) | 71 |

`haul serve` starts on the larger directory in 0.59 (0.58-0.61) s with a peak of 149 MB, and answers
`get` in 0.03 s and `list --truck` (11,112 uploads) in 0.12 s. One of three replicas with an empty disk
merges 200,000 records in 19.7 (18.4-23.2) s (`benchmarks/replica_refill.py`, at a load average of 30 to 55).

### Export

`benchmarks/large_store.py` with default `[export]` settings, including verification and the manifests. MinIO
runs on the same machine and disk.

| Files | Target | Further options | Rate | Peak memory, MB |
|---|---|---|---|---|
| 40 of 50 MB | MinIO | `--file-size 50000000 --target s3` | 2.4 (2.3-3.0) Gbit/s | 378 |
| 10,000 of 100 kB | MinIO | `--file-size 100000 --target s3` | 165 (155-183) files/s | 52 |
| 10,000 of 100 kB | A directory on the same disk | `--file-size 100000 --export-directory DIR` | 343 (293-407) files/s | 51 |

A server saves small files much faster than it exports them, so a burst of them waits on its disk.

## TLS

AMD EPYC, 32 vCPUs under KVM, Linux 7.3, OpenSSL 3.0.22, libipsec-mb 1.3. Figures are the median and the range of three runs.

### Per byte, per handshake and per connection

    cmake --build build/release --target tls_benchmark && build/release/tls_benchmark

Decryption of 16 KiB records in the cache, in GB per CPU-second, on a processor with VAES that was shared with other load:

| Library | Contiguous | New key for each record | 1,400-byte pieces |
|---|---|---|---|
| libipsec-mb, the default | 12.5 (8.2-16.9) | 14.3 (6.6-14.9) | 12.7 (10.3-13.4) |
| OpenSSL, without AVX2 or libipsec-mb | 3.0 (2.8-3.5) | 2.7 (2.7-3.3) | 2.1 (2.0-2.9) |

Handshakes, on an otherwise idle machine:

| Handshake | Per server CPU-second | CPU time of both sides, ms | Bytes, both directions |
|---|---|---|---|
| Full | 1,235 (1,217-1,274) | 1.61 | 1,564 |
| Resumed | 3,961 (3,873-3,992) | 0.52 | 572 |

An idle session holds 414 bytes. A server also caches one ticket for each recent handshake, up to 131,072.

### Handshakes beside uploads

    sudo nice -n -10 benchmarks/handshake_storm.py --connections 1000 --truck-mbit 25 --seconds 2 --load-threads 3

100 uploads saturate a server that has one core, and 1,000 more trucks connect. The machine was shared with other load.

| Measure | Result |
|---|---|
| Committed rate before, Gbit/s | 1.58 (1.42-1.67) |
| Committed rate while the trucks connect, Gbit/s | 1.28 (1.26-1.31) |
| Time until all are connected, s | 14.3 (12.2-17.7) |

No handshake runs on a packet thread, but on a saturated core the uploads still lose about a fifth of their rate.

## Operator commands

    benchmarks/admin_cost.py --sizes 1000 1000000000 --uploads 1000 --trucks 10 12000

One server on loopback, on an otherwise idle AMD EPYC with 32 vCPUs under KVM. Figures are seconds: the median and the range
of five runs. They include the start of the process and its TLS handshake.

| Operation | Small | Large |
|---|---|---|
| `get` | 1 kB: 0.020 (0.018-0.038) | 1 GB: 2.07 (2.01-2.22) |
| `list` | 1,000 uploads: 0.029 (0.025-0.058) | A million: see [Storage](#storage-and-export-performance) |
| `status` | 10 trucks: 0.021 (0.020-0.040) | 12,000 trucks: 0.084 (0.065-0.095) |
| `status --json` | 0.019 (0.019-0.020) | 0.154 (0.152-0.226) |
| A scrape of `/metrics` | 0.001 | 0.079 (0.074-0.081) |
| `/healthz` | 0.001 | 0.001 (0.001-0.002) |
| SIGTERM, then a start until the server listens | 0.052 (0.050-0.059) | 0.112 (0.109-0.257) |

With `--trucks 120000`, on a machine shared with other load, `status` takes 0.64 s (0.63-0.72), `status --json` 1.65 s
(1.48-1.80) and a restart 0.64 s (0.51-3.70). A scrape covers 16,384 of those trucks, in 0.09 s.

`list` and `status` write page by page, so the client's memory does not depend on the number of entries.

## Emulator speed

AMD EPYC, 32 vCPUs under KVM, Linux 7.3, shared with other load (load average about 90). The emulator
uses one thread.

### Real time

Two kernel CUBIC flows for 3 s through `haul emulate` with TUN devices and one path (2 ms RTT, 10 ms
queue). Median and range of three runs.

| Path | Delivered, Mbit/s | CPU, user + system, cores | User time per packet, µs |
|---|---|---|---|
| 100 Mbit/s | 100 (100-100) | 0.03 + 0.35 | 2.7 |
| 20,000 Mbit/s | 923 (595-996) | 0.06 + 0.60 | 0.6 |
| 20,000 Mbit/s with five middleboxes | 801 (616-805) | 0.10 + 0.61 | 1.2 |

The kernel sets the limit: each packet needs a `read` and a `write`, and the `write` runs the
receiver's TCP stack. Keep the sum of a workload's rates under 500 Mbit/s, and check
`max_lateness_s`, which was 4 to 9 ms in these runs. Resident memory was 15 to 17 MiB.

### Large workload files

`haul emulate FILE --check` reads the file and computes the ideal time.

| File | CPU seconds | Memory, MB |
|---|---|---|
| One path | under 0.01 | 17 |
| 64 paths in one bottleneck, 1,000 outages each | 0.12 | 36 |
| The same with a 1 TB upload | 0.83 | 36 |
| 3 paths, 100,000 rate steps and 1,000 outages each | 0.55 | 117 |
| A trace of 7 million lines (54 MB) | 0.34 | 134 |
