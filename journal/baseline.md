# The baseline

The tag `baseline` is commit `996a44f4fe6946c37ebe29016416885237195382`, the first that saves a file
end to end: user-space Multipath TCP with LIA, TLS, the upload protocol and the durable store.
Later speed work is compared with it.

## Time to saved

Real packets through TUN devices, on the 28 reference workloads of
that time ([and again beside 0.3.0](figures-0.3.0.md#real-packets)). Seeds 1 to 3, median and range, 14 runs
at a time on a busy machine (AMD EPYC, 32 vCPUs under KVM, Linux 7.3, load average 40 to 60).

    benchmarks/compare.py WORKLOAD.json... --haul baseline=BINARY --kernel none

| Workload | Ideal, s | Baseline, s | Longest gap, s |
|---|---|---|---|
| `asymmetric` | 17.71 | 25.47 (25.44-25.55) | 1.04 |
| `clean` | 15.86 | 16.25 (16.23-16.27) | 0.18 |
| `depot_exit` | 17.31 | 18.90 (18.79-18.98) | 0.51 |
| `driving` | 26.66 | 38.45 (38.41-38.57) | 1.01 |
| `fast_path_loss` | 24.49 | 35.78 (35.75-35.81) | 2.50 |
| `lossy` | 12.38 | not saved after 180 | 0.35 |
| `middlebox_drop_unseen_ack` | 11.35 | 11.82 (11.82-11.89) | 0.19 |
| `middlebox_inject_reset` | 11.35 | 11.89 (11.85-12.05) | 0.19 |
| `middlebox_merge` | 11.35 | 11.82 (11.77-11.84) | 0.19 |
| `middlebox_nat` | 11.35 | 11.81 (11.71-11.84) | 0.19 |
| `middlebox_none` | 11.35 | 11.81 (11.80-11.86) | 0.19 |
| `middlebox_payload_flip` | 11.35 | 15.86 (15.65-16.41) | 0.24 |
| `middlebox_payload_swap_words` | 11.35 | 16.55 (16.52-16.86) | 0.19 |
| `middlebox_proactive_ack` | 11.35 | 11.71 (11.71-11.72) | 0.14 |
| `middlebox_rewrite_sequence` | 11.35 | 12.07 (11.97-16.63) | 3.39 |
| `middlebox_split` | 11.35 | 11.84 (11.80-11.87) | 0.19 |
| `middlebox_strip_all_then_outage` | 23.96 | 29.41 (29.35-29.45) | 0.24 |
| `middlebox_strip_first_path` | 11.35 | 18.06 (18.02-18.07) | 0.18 |
| `middlebox_strip_mid_stream` | 11.35 | 16.56 (16.42-16.69) | 0.19 |
| `middlebox_strip_second_path` | 11.35 | 17.41 (17.39-17.58) | 0.16 |
| `nat_rebind` | 11.35 | 12.33 (12.31-12.37) | 0.19 |
| `outage_55s` | 66.35 | 67.45 (67.42-67.67) | 55.21 |
| `outage_permanent` |  | exit 75 at 66.13 (66.03-66.17) | 0.18 |
| `shared_cell_bbr` | 29.23 | 26.16 (23.19-28.31) | 0.24 |
| `shared_cell_cubic` | 29.23 | 34.54 (24.57-37.97) | 0.24 |
| `shared_cell_reno` | 29.23 | 32.30 (31.66-36.99) | 0.25 |
| `small_file` | 0.11 | 0.40 (0.40-0.49) | 0.05 |
| `tunnel` | 22.29 | 22.91 (22.88-22.96) | 0.19 |

The upload's rate over one competitor's in a shared cell: 0.87 (0.73-0.89) against Reno, 0.80
(0.71-1.26) against CUBIC and 1.17 (1.05-1.38) against BBR.

Every stored file had the right hash. What the baseline does badly:

- LIA reads random loss as congestion. `lossy` does not finish, and the 700 ms path of `asymmetric`
  and `fast_path_loss` carries almost nothing.
- Two runs paused for more than 2 s while a path worked: one of `fast_path_loss` (2.5 s) and one of
  `middlebox_rewrite_sequence` (3.4 s). Ten simulated runs of the latter were identical and had no
  such pause, because that workload has no random loss and the simulation has no scheduling noise.
- `small_file` takes 0.40 s on real packets and 0.09 s in simulation.

## An 8 GB file

Measured a few commits after the tag, with the same congestion control, through three emulated paths
of 60, 60 and 500 Mbit/s. The fast path carries 6.8 GB, so its 32-bit sequence numbers wrap.

    HAUL_LARGE_FILE_BYTES=8000000000 python3 -m pytest -s tests/test_upload.py -k memory

| Network | File | Seconds | Peak memory of `send`, MB | Of `serve`, MB |
|---|---|---|---|---|
| udp | 50 MB | 0.7 | 43 | 67 |
| udp | 8 GB | 109.1 | 44 | 148 |
| packet | 50 MB | 1.0 | 52 | 137 |
| packet | 8 GB | 140.6 | 52 | 299 |

The server's figures include a `haul get` of the file. The test first allowed 80 MB of growth and
failed here, so its memory was sampled every 4 s during another 8 GB upload: 100 MB after 1 GB, 125 MB
after 1.8 GB (buffers that a slow disk had filled), and 128 MB at the end. The `get` then added 144 MB
in 12 s and stayed flat. Neither grows with the file. The test now measures the upload alone, and
allows the 128 MiB that the bounded buffers can take.
