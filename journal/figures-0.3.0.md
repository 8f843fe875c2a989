# Figures of release 0.3.0

Every run behind [the performance page](../docs/performance.md), apart from [the fleet's](cluster-figures-0.3.0.md). The page had grown to 3,850 words with figures of four releases, so it was measured again and cut to one release.

Two series ran on virtual machines with 32 AMD EPYC vCPUs, 128 GiB and Linux 7.3 that ran nothing else. Series A used `b9858b2d` and series B `d39b9d41`; 0.2.1 is `85e5747`, and the baseline `996a44f`. All were built with `make build`.
**Later commits were not measured**, among them the bound on uncommitted bytes (`4b93cb1a`). Emulated runs ran 14 to 32 at a time, and the emulator was at most 0.13 s late. "Side by side" means on separate cores, with one disk.

## Two faults of the method

**The agent was timed until its exit.** In series A it took 2.06 s for `small_file` and 14.7 s for `nat_rebind`, where `send` took 0.16 and 12.0. My first guess was the settle time of the new files, but a wait of 3 s before the start changed nothing.
The log shows every file saved on time, and `agent --once` exiting up to 2.8 s later. 0.2.1 does the same, and the cause is untraced. `compare.py` now stops at the last `saved` line, and series B repeated the agent's rows.
The shares of a cell still count the competitors' bytes until the exit, so they may be a few percent low.

**The disk penalized the second of two runs.** `production --mix 100x20 --cores 6` writes about 750 MB/s, and most runs stayed far below its 2 Gbit/s. With 0.2.1 first, 0.3 looked like a regression. With the order reversed it looked like a large gain. The page
therefore has the runs on tmpfs.

| CPU-s per GB (Gbit/s) | 0.2.1 | 0.3 |
|---|---|---|
| A, 0.2.1 first | 19.8 (1.23), 14.8 (2.25), 16.3 (1.53) | 17.8 (1.26), 19.6 (1.16), 20.7 (1.11) |
| B, 0.3 first | 25.4 (1.06), 20.2 (1.24), 28.8 (0.98) | 16.5 (1.38), 19.2 (1.29), 13.7 (1.82) |
| B, `--directory /dev/shm`, 0.2.1 first | 16.0 (2.15), 16.2 (2.15), 16.1 (2.02) | 15.5 (2.14), 14.3 (2.18), 14.2 (2.09) |

## Real packets

Series A; medians of seeds 1 to 3, in seconds, with a timeout of 70 s. Linux has the best of three tunings in the first ten rows, and the default in the others. The agent's column is the time to its exit. Three runs stored wrong bytes, and
Linux did so in each of three repeats of `middlebox_payload_flip`. `driving` sends 11 MB over Mahimahi's uplink traces `ATT-LTE-driving-2016` and `TMobile-UMTS-driving`, whose licence keeps them out of this repository.

| Workload | Ideal | `send` | Agent | 0.2.1 | Baseline | Linux | Longest pause: 0.3, 0.2.1 | Other traffic's RTT in ms: 0.3, 0.2.1, Linux |
|---|---|---|---|---|---|---|---|---|
| `depot_approach` | 16.9 | 18.4 | 19.3 | 64.6 | 41.5 | 21.3 | | |
| `clean` | 15.80 | 16.15 | 16.24 | 16.14 | 16.52 | 16.30 | 0.11, 0.08 | 107, 101, 125 |
| `asymmetric` | 17.48 | 19.16 | 19.19 | 19.01 | 25.61 | 20.82 | 0.41, 0.39 | 708, 710, 700 |
| `lossy` | 12.32 | 12.86 | 12.90 | 12.83 | not saved | 13.18 | 0.22, 0.22 | 114, 114, 168 |
| `tunnel` | 22.25 | 22.77 | 22.78 | 22.75 | 23.05 | 24.68 | 0.22, 0.19 | 108, 104, 126 |
| `depot_exit` | 17.24 | 18.18 | 18.19 | 18.15 | 18.93 | 21.92 | 0.36, 0.34 | 111, 104, 116 |
| `fast_path_loss` | 24.25 | 25.95 | 26.08 | 26.05 | 35.95 | 37.18 | 1.15, 1.09 | 713, 712, 700 |
| `driving` | 26.66 | 31.69 | 31.92 | 31.56 | 38.38 | 57.62 | **2.11**, 1.71 | 340, 336, 805 |
| `shallow_wifi` | 14.05 | 14.73 | 14.84 | 14.69 | 19.54 | 14.60 | 0.06, 0.06 | 22, 22, 22 |
| `small_file` | 0.06 | 0.16 | 2.06 | 0.16 | 0.46 | 0.28 | 0.03, 0.03 | 70, 70, 70 |
| `nat_rebind` | 11.31 | 12.00 | 14.72 | 12.02 | 12.47 | not saved | 0.23, 0.23 | 100, 100, 70 |
| `middlebox_merge` | 11.16 | 11.76 | 11.80 | 11.79 | 11.96 | not saved | 0.11, 0.14 | 97, 98, 70 |
| `middlebox_payload_flip` | 11.26 | 15.73 | 15.82 | 15.73 | 15.99 | wrong bytes | 0.11, 0.11 | 87, 82, 143 |
| `middlebox_strip_first_path` | 11.21 | 11.54 | 11.63 | 11.56 | 18.22 | 17.06 | 0.05, 0.05 | 104, 98, 70 |
| `middlebox_strip_mid_stream` | 11.21 | 11.80 | 11.88 | 11.81 | 16.55 | 28.25 | 0.14, 0.14 | 100, 100, 144 |
| `middlebox_strip_all_then_outage` | 23.38 | 24.35 | 24.56 | 24.39 | 29.64 | not saved | 0.38, 0.36 | 104, 101, 70 |
| `stripped_clean` | 15.58 | 15.98 | 16.09 | 15.99 | 25.59 | 63.87 | 0.11, 0.11 | 101, 102, 70 |
| `stripped_equal_links` | 16.66 | 17.05 | 17.13 | 17.04 | 50.66 | 50.86 | 0.06, 0.06 | 125, 119, 80 |
| `stripped_asymmetric` | 17.24 | 19.79 | 21.48 | 20.41 | 25.56 | 25.45 | 0.39, 0.37 | 704, 702, 700 |
| `stripped_depot_exit` | 16.55 | 17.60 | 17.64 | 17.63 | 32.02 | not saved | 0.36, 0.37 | 103, 103, 70 |
| `stripped_tunnel` | 22.02 | 22.61 | 22.70 | 22.64 | 30.68 | 37.15 | 0.39, 0.38 | 101, 100, 70 |

The baseline has no agent, so it ran only `send`, and only on the emulated links.

| The agent until its last saved file, series B | 0.3 | 0.2.1 | 0.3 with `bbr` |
|---|---|---|---|
| `depot_approach` | 18.90, 18.98, 18.56 | 65.99, 65.93, 66.71 | 20.82, 20.27, 21.57 |
| `stripped_asymmetric` | 19.65, 20.11, 20.74 | 20.29, 20.95, 21.61 | |
| `nat_rebind` | 12.06, 12.09, 12.05 | 12.06, 12.08, 12.08 | |
| `small_file` | 0.33, 0.32, 0.32 | 0.33, 0.32, 0.32 | |

An earlier build of 0.3 took 18.3 s on `depot_approach`. In series A, `send` took 18.4, 18.0 and 18.4, and the agent 19.0, 21.5 and 19.3 to its exit. The difference is untraced.

| Over the ideal, seeds 31000000 to 31000019: median, worst | Agent | 0.2.1 | `bbr` | Baseline | Linux, best tuning |
|---|---|---|---|---|---|
| Roads, A (to the exit) | 1.070, 1.59 | 1.075, 1.58 | | 2.295, not saved in 100 s | 1.656, 4.84 |
| Roads, B | 1.064, 1.60 | 1.069, 1.32 | | | |
| Arrivals, A (to the exit) | 1.045, 1.32 | 1.074, 1.95 | 1.066, 1.16 | | 1.061, 1.32 |
| Arrivals, B | 1.040, 1.23 | 1.068, 2.01 | 1.072, 1.19 | | |

These roads keep their proxies. The agent beat Linux on all 20, and on 16 arrivals. Other traffic's median RTT on the roads was 168 ms for both releases, 161 for the baseline and 109 for Linux with its default tuning.
Of seeds 31000100 to 31000139 of all families, the simulation misses `dock_31000122` by 1.36 times and `dock_31000110` by 3.44; the latter took 5.84 times its ideal on real packets, and about as long with `bbr`.

| Share of a cell; ten seeds, and three for the last two columns | Agent | 0.2.1 | Baseline | Linux |
|---|---|---|---|---|
| `shared_cell_reno` | 0.95 (0.72-1.17) | 1.02 (0.78-1.29) | 1.04 | 3.10 |
| `shared_cell_cubic` | 0.90 (0.54-1.17) | 0.80 (0.67-1.02) | 0.94 | 3.95 |
| `shared_cell_bbr` | 1.09 (1.01-1.28) | 1.10 (0.96-1.22) | 1.25 | 2.71 |
| `stripped_shared_cell` | 0.87 (0.63-1.30) | 0.88 (0.53-1.15) | 0.88 | 1.49 |

## Simulated

`congestion_study.py` from seed 31000000, with the build of series A. 0.2.1 cannot read the `crowded_wifi` workloads.

| Over the ideal: median, p90, p99, worst | 0.3 | 0.2.1 |
|---|---|---|
| 500 roads | 1.049, 1.139, 1.340, 1.81 | 1.053, 1.144, 1.319, 1.48 |
| 200 arrivals | 1.014, 1.049, 1.102, 1.28 | 1.030, 1.359, 2.203, 2.80 |
| 100 depots | 1.019, 1.122, 1.555, 1.65 | |
| 100 of `generated` | 1.027, 1.098, 1.264, 1.41 | |

Two of 293 workloads exceed 1.05 times `bbr`: `dock_31000110` and `rural_31000111`. `haul stress transport` fails seeds 310001092, 310006235, 310009171 and 310009865 of 10,000, all on P2; 0.2.1 fails the last three and five others.

**Worse than 0.2.1, untraced:** `carrier_proxy_31000242` went from 1.44 to 1.81. Beside CUBIC, the median share rose in 12 of 17 cells: from 0.88 to 1.36 with stripped options, from 1.04 to 1.61 after a late start of 8 s, and from 1.03 to 1.31
beside Wi-Fi. One run behind a policer took 6.8 shares. The real packets above do not show the first of these.

## The truck

| `truck_cost.py`, A | 0.3 | 0.2.1 | curl |
|---|---|---|---|
| `unlimited`: Gbit/s | 4.50, 4.55, 4.24 | 1.75, 1.78, 1.67 | 4.81, 5.23, 4.20 |
| Its CPU-s per GB | 2.41, 2.41, 2.56 | 5.20, 5.10, 5.27 | 1.57, 1.46, 1.75 |
| `100mbit`: CPU-s per GB | 6.37, 6.82, 6.13 | 8.55, 9.11, 8.47 | 2.41, 2.89, 2.11 |
| `small-files`: CPU-s | 2.25, 2.31, 2.10 | 3.52, 3.45, 2.87 | 1.89, 1.95, 1.88 |

| `agent_cost.py`, B, side by side | 0.3 | 0.2.1 |
|---|---|---|
| `cpu`: percent of a core | 9.9, 10.2, 9.2 | 9.1, 10.1, 9.6 |
| `backlog-100000`: seconds; MiB | 37.4, 29.3, 30.0; 60-61 | 41.1, 38.5, 31.2; 58-59 |
| `lone-10kB`: bytes | 15,955, 15,888, 15,702 | 20,363, 20,291, 19,869 |
| `incident`; `first-commit`, seconds | 0.73; 0.49-0.51 | 0.71; 0.51-0.56, on a busy machine |
| `freshness`: p99; overhead | 1.09-1.11 s; 20% | |
| `request`; `request-after-nat`; `wifi-return`, seconds | 0.11-0.13; 33.9; 0.63-0.68 | |
| `compression.py`, two engine logs, one run: IP bytes per byte | 0.337, 0.332 | 0.333, 0.335 |

## Servers

| `server_capacity.py` | 0.3 | 0.2.1 | Peer |
|---|---|---|---|
| A: `production`, CPU-s per GB | 24.7, 21.8, 22.6 | 28.5, 32.1, 27.1 | |
| Its Gbit/s | 0.91, 0.98, 0.97 | 0.83, 0.74, 0.88 | |
| Its disk bytes per byte | 3.32, 3.39, 3.29 | 3.42, 3.48, 3.41 | |
| A: `small-files --replicated --connections 500 --file-size 2000 --cores 6` | 19,352, 21,586, 17,480 | 10,641, 15,689, 11,177 | |
| A: `production --probe-rate 100 --rtt-ms 0 --mix 300x0.5,30x2,40x10`, p99 in ms | 76, 69, 129 | 127, 145, 410 | |
| B: `production --servers 12` | 30.7, 32.8, 31.2 | 44.9, 42.1, 39.7 | |
| B: `throughput --connections 400 --load-threads 16` on tmpfs, Gbit/s with `--cores 2` | 3.57, 3.92, 3.88 | | |
| With `--cores 8`, of which 7.65 were busy | 11.0, 10.6, 10.8 | | |
| B, side by side from here: `production --mix 100x20 --cores 6 --export` on tmpfs | 18.4, 20.1, 20.4 | 20.6, 21.6, 20.5 | |
| `production --plain --paced --rtt-ms 0 --scale 0.5` | 19.9, 19.0, 19.1 | | MinIO: 13.1, 15.3; one run failed on a TLS error |
| `throughput --connections 2000 --truck-mbit 0.5 --cores 2 --moderation-us 50 --paced` | 8.63, 8.39, 7.69 | 9.71, 10.1, 9.87 | Kernel: 13.3, 13.6, 12.8 |
| `production --mix 40x0.5`, disk bytes per byte | 3.41, 3.40, 3.47 | | |
| `production --cores 1 --moderation-us 50`, Gbit/s with `--mix 70x10` | 0.59, 0.73, 0.74 | | |
| With `--mix 140x10` | 0.82, 0.73, 0.86 | | |

`storm --cores 8 --load-threads 16 --truck-mbit 5 --connections 200000` ran once, alone. Its p99 of 24 ms is above the 16 ms of 0.2, but they did not alternate, and this run's vCPUs waited 300 s in all for their host.

## The rest of series B, side by side

| Command | Runs |
|---|---|
| `commit_cost.py chunks`, seeds 1 to 3: zone bytes; disk bytes; dollars | 0.079, 0.060, 0.049; 1.32, 1.30, 1.28; 8.39, 7.96, 7.64 |
| `export_rate.py --file-count 10000`: files/s; CPU-s per GB | 1,889, 1,686, 1,762; 8.8-9.1. 0.2.1: 1,737, 1,774, 2,235; 9.3-10.2 |
| `--file-count 40 --file-size 50000000`: Gbit/s; CPU-s per GB | 4.34, 3.86, 3.39; 1.6-1.7. 0.2.1: 4.23, 3.89, 4.20; 2.3-2.4 |
| `history_cost.py`: rebuild; refill; addition, at 10 and 100 million | 1.1-1.3 s; 1.1-2.0 s; 1.3-2.2 s |
| Its fleet-wide hour | 0.10-0.12 s and 0.45-0.56 s |
| `erasure_rate.py`, retention: without an archive; versioned | 5,209, 6,169, 7,345; 1,622, 778 |
| The same for `erase` | 2,298, 2,589; 692, 421 |
| `small_file_backlog.py flood`: flooded over quiet | 0.87, 0.99, 1.16 |
| `starved_server.py`, one run: p99 over the ideal | **1.34** (target 1.2) |
| `fleet_rollout.py` | 47.1 s twice |
| `admin_cost.py`: `list --json` of 100,000 files | 0.99 s. The old page had 0.46 for 0.2.0, on another machine; they did not alternate. |

My time limits ended the third runs of the rollout and the deletions, and `admin_cost.py` before `fleet renew`. The three-server `list` on the page is from `staff_commands.py` on eight cores of a busy host, before `03dc0989`.

## Not measured again, and therefore removed

- Multipath QUIC, `haul pipe`, the link policies, the `proxied_*`, `outage_*` and other `middlebox_*` workloads, and the urgent file and RTT on the LTE trace.
- 16 runs on 8 cores; the 100,000 transport seeds, the 1,500 cell runs, and the seeds of the other suites.
- Compression of random bytes and text, the agent at a 3 ms queue and on `udp`, rclone, and the wire bytes of a day.
- The kernel peer with 400 connections and with joins; memory per connection; core scaling on separate machines.
- Export with faults or a webhook; manifests per file and background requests; bytes sent again after an entry server's death.
- Bulk downloads, the documents of 250,000 trucks, `fleet renew`, the console, and rollouts on 40 servers or at saturation.
- The fleet's figures of 0.2, and the cost of the fixes of 0.2.1.

`git show b9858b2d:docs/performance.md` has their last figures.
