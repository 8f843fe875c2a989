# The cluster's figures of release 0.3.0

Two questions remain that one machine cannot answer, since its servers share the processors, the disk and the loopback interface.

1. Does each of 100 servers commit 90% of what each of 10 does?
2. Do 40 servers keep 120,000 trucks saving through the loss of a zone and one more server, and does every file reach the archive?

## Ten servers against a hundred

100 virtual machines of 4 vCPUs each ran one server and one generator, alternately as ten clusters of 10 and as one of 100, so both sizes had the same machines and
the same network. Commit cd2137f3; no export; 20 s a run, and three files of each generator were read back.

    run_fleet.py load N --duration 20 --threads 2 --trucks 120 --connections 120 --busy-connections 24 --file-rate 0 --truck-mbit 50 --rtt-ms 20 --verify 3

| Three runs each | 10 servers | 100 servers |
|---|---|---|
| Gbit/s per server | 0.533, 0.547, 0.533 | 0.412, 0.402, 0.406 |
| The server's CPU-seconds per GB | 11.5 to 12.1 | 13.1 to 13.5 |
| Messages between servers per MB | 26 to 27 | 33 |
| Busiest entry server over the mean | 1.3 to 1.6 | 1.7 to 2.0 |
| First run: bytes stored, and sent to peers, per committed byte | 2.85, 1.84 | 2.99, 1.99 |
| First run: cores for the server; the generator, tunnel and kernel; idle; the hypervisor | 0.83; 2.33; 0.37; 0.47 | 0.70; 2.22; 0.63; 0.45 |

**That is 76%, as with 0.2.0, and misses the target of 90%.** Per CPU-second of the server it is 89%, where 0.2.0 had about 63%. Two causes are measured:

- Ten servers send 7% fewer bytes through the tunnel per committed byte. Their third copies fall behind, and a tenth of the trucks reach the server on their own machine.
- A hundred servers batch less, so each byte costs 12% more of their time, and they are idle more often while the busiest entry server has twice the mean load.

The server is only a fifth of each machine's time, so this set-up mostly measures the tunnel. I did not separate the rest.

## Forty servers and 120,000 trucks

The [set-up and commands](where-the-time-goes.md#set-up) are those of the earlier runs, with `cluster.export_delay` at 20 s so that the sinks could be checked soon after a fault.
The build had the source of 4b93cb1a. Each row is one run. **Every saved file reached the archive with its hash:** 239,677 after the [backlog](where-the-time-goes.md#release-030), 382,280 after
the zone's loss, and 16,227 after the last run.

**A zone and one more server,** 15 of 40, were killed at 45 s of the peak of 3,480 files a second, and started at 90 s. File sizes are at 3%.

| Files queued | Time to saved: median, p99, worst, in s |
|---|---|
| Before the fault, under 200 kB | 0.14, 0.41, 1.2 |
| In its first 5 s, of any size | 0.3, 9.7, **13.0** |
| 10 to 15 s after it | 0.2, 2.2, 3.6 |
| 20 to 45 s after it | 0.1, 1.4 to 1.5, 2.6 |
| In the 10 s after the start | 0.3, 1.3, 2.2 |

That meets the 30 s. The 25 servers kept 7.3 Gbit/s. An earlier build had taken 53 s. In its records, the long gaps were almost all at the zone that had lost the further server, and
most late files were large ones, which suggests saturated links. This run's network was 12% faster, so the gain cannot be credited to the [pipeline limit](pipeline-limit.md) alone.

**Files of their real sizes** came at 88 a second and 6.2 Gbit/s, which is 8% of the target's mean rate. A quarter of the trucks reconnected at 15 s.

    run_fleet.py load N ... --duration 185 --file-rate 2.2 --drain 30 [--reconnect-at 15]

| Files of 10 MB and more, queued during | Files | Over the ideal: median, p99, worst | Target for the p99 |
|---|---|---|---|
| The shift change, 50 s | 775 | 1.05, **1.34**, 1.54 | 1.10 |
| One server's link at 100 Mbit/s, 25 s | 415 | 1.05, **1.39**, 2.29 | 1.2 |
| One's disk at 8 MiB/s | 397 | 1.04, **1.23**, 1.25 | 1.2 |
| One on a single core, beside a busy loop | 400 | 1.05, **1.30**, 1.45 | 1.2 |

All four miss, and 0.2.0 had 1.15 to 1.25 with 12,000 trucks. The cause is the start of an upload, more than any fault: files of every size above 200 kB lose 0.3 s at the median, which is 1.2 times the
ideal of a 10 MB file. With 120,000 trucks at this rate almost every file is its truck's first, so it also reserves an epoch, opens the plain connections and starts slowly. I did not separate those three.
Each p99 rests on about four files.

**A server's death** gave its 32 busy trucks a commit gap of 0.96 s at the median, and **1.51 s** at most, against a target of 1.5.
