# What the fixes after 0.3.0 cost on the data path

## Current figures

Release builds, alternating, on four processors of a heavily loaded host, with three servers on loopback and their data on tmpfs. So compare the columns, and not these tables with the last one.
`benchmarks/data_path.py` runs such jobs. Seconds, as the median and the range.

| Job | Runs | 0.3.0 | Now |
|---|---|---|---|
| `send` of 2 GiB | 3 | 8.8 (8.6-9.4) | 9.0 (8.5-9.3) |
| `get` of 2 GiB | 3 | 4.4 (4.2-4.5) | 3.8 (3.6-3.9) |
| `get --output-dir --since` of 100 files of 1 kB | 9 | 0.20 (0.18-0.24) | 0.19 (0.17-0.23) |
| The same with 10,000 | 3 | 4.7 (4.3-4.9) | 3.6 (3.3-3.7) |
| The same with 100,000 | 1 | 41.8 | 30.2 |

## Each suspect

**The range download** now [lists its names in pages](latest-versions-of-a-range.md). With that change alone, 10,000 files of 10 kB took 6.7 s against 7.9 s for 0.3.0; before it, 13.3 s against 6.2 s.
A range that selects only every 20th name is still slower: 500 files took 1.15 s (0.51-1.45) against 0.60 s (0.57-1.10), and a third more processor time. That was measured before the next change.

**The large `get`** was about 5% slower, and the server's HTTP thread used 4 to 16% more processor time, for a copy and an event per 64 KiB. That thread also made a system call for each TLS record, as in 0.3.0.
It now encrypts 128 KiB into one buffer, which replaces the copy and goes out in one call. Larger copies were rejected, since `limits.memory` does not cover them. For 512 MiB from one server, 15 runs each:

| | 0.3.0 | Copies | One buffer |
|---|---|---|---|
| Seconds | 1.15 (0.87-1.25) | 1.19 (0.86-1.42) | 0.93 (0.82-1.02) |
| Processor time of the HTTP thread | 0.75 | 0.78 | 0.63 |

**The large `send`** was no slower. Before any change it took 14.2 s (13.9-15.9) against 14.6 s (14.5-14.7), with equal processor time. The smaller replica buffer was a wrong guess; by default it still has 330 MiB.

**Exports with the new signer** take the same processor time. `export_rate.py --target minio`, one server, three runs each; MinIO shared the processors:

| | 0.3.0 | New signer |
|---|---|---|
| 3,000 files of 100 kB: files per second | 476 (441-480) | 435 (378-447) |
| Milliseconds of processor time per file | 1.43 (1.40-1.55) | 1.45 (1.41-1.53) |
| 10 files of 100 MB: Gbit/s | 1.67 (1.58-1.97) | 1.63 (1.59-1.65) |

The first row may be a real loss of up to a tenth. Its cause is unknown, and three runs on this host do not settle it.

**The single server's third sync** is a real cost, and stays: [it must follow the journal's sync and precede the report](bugs/damaged_tail_after_power_loss_denies_file.md). With each sync delayed by 100 ms, three runs each:

| | 0.3.0 | Three syncs |
|---|---|---|
| One file of 10 kB | 0.42 | 0.62 |
| 3,000 such files | 7.3 (6.8-8.7) | 11.2 (10.7-13.7) |
| One file of 300 MiB | 6.7 (6.0-7.5) | 6.1 (5.9-6.6) |

So small files take up to half as long again where syncs dominate. On the host's shared disk, 50 commands of one file took 10.4 s (7.6-12.4) against 7.8 s (4.3-10.3).

**The limits.** The seven scripts of `tests/reproductions/limits/` and the two heavy ones of `history/` pass. `blocked_disk_exceeds_memory_limit.py` could not reach its load with the development build
beside three other scripts. Alone with the release build, it saved 55,980 files at a peak of 97 of 256 MiB.

## The first measurement, before these changes

63c6e2d0 against dc06d498, release builds, alternating, four runs each after a warm-up, on an otherwise idle virtual machine with 32 cores. `haul cluster up --threads 2` on loopback, without an archive.
The host was noisy: the candidate's processors waited 6 to 95 s per run for the host's, and the release's 1 to 31 s. So only the last row is clearly outside the noise. Seconds, as the median and the range.

| Job | Servers | 0.3.0 | Fixed |
|---|---|---|---|
| `send` of 2 GiB | 1 | 5.3 (5.0-5.9) | 4.7 (4.3-5.5) |
| | 3 | 6.6 (6.2-8.5) | 8.7 (5.9-11.5) |
| `send` of 10,000 files of 10 kB | 1 | 1.55 (1.45-1.68) | 1.48 (1.32-1.70) |
| | 3 | 2.09 (1.92-2.17) | 1.97 (1.84-2.66) |
| 100 `send` commands of one such file | 1 | 3.2 (2.9-3.3) | 3.4 (3.0-3.8) |
| | 3 | 3.4 (3.0-4.0) | 3.9 (3.6-4.6) |
| `get` of 2 GiB | 1 | 3.6 (3.4-3.7) | 4.4 (3.4-4.8) |
| | 3 | 3.6 (3.0-3.8) | 4.0 (3.9-4.6) |
| `get --output-dir` of the 10,000 files | 1 | 5.5 (4.9-5.8) | 6.2 (5.7-7.6) |
| | 3 | 5.2 (2.8-5.8) | 5.9 (5.6-6.4) |
| The same with `--since` | 1 | 5.3 (5.1-6.8) | 6.8 (3.5-11.8) |
| | 3 | 4.0 (2.6-5.5) | 13.5 (13.4-15.6) |

The range download asks for each name's latest version, one query at a time on 16 connections. One listing without the range would serve many names, but is unbounded for a long history.
The large `send` to three servers may suffer from the smaller replica buffer; two of its four runs were slow, and that needs a quieter measurement. Exports, with their new request signing, were not timed.
