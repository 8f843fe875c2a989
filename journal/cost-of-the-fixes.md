# What the fixes after 0.3.0 cost on the data path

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
