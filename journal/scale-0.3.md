# Scale of 0.3 on one machine

**Questions.** What does one server's share of the target cost, and does a server cost more among 100 than among 10?

Every run used an `-O2` build of b9858b2d, the `udp` network on loopback and one shared disk. The machine had 32 processors and a load average of 60 to 370 from other work,
so CPU time and counts are the results, and times to saved are rough. Each load read 100 files back. Nothing here used separate machines.

## One server's share

The share is 3,000 trucks, 87 files/s (three times the mean), 6.9 Gbit/s and 5 million records.

    benchmarks/large_store.py --file-count N --file-size 100 --trucks 3000 --size-scales 0.01 0.1 1 --load-seconds 8 --threads 4

It runs a single server without replication or export, whose records are all in its index. One run each, of 8 s; the small store had 8 processors of its own.

| Sizes of the mix | Records | Gbit/s | Cores | Files under 1 MB: median, p99 in s | Resident MB |
|---|---|---|---|---|---|
| 1% | 30,000 | 0.06 | 0.46 | 0.009, 0.06 | 218 |
| | 5 million | 0.06 | 0.34 | 0.011, 0.05 | 353 |
| 10% | 30,000 | 0.67 | 0.74 | 0.010, 0.07 | 369 |
| | 5 million | 0.59 | 0.60 | 0.014, 0.10 | 464 |
| Full, about 6.3 Gbit/s offered | 30,000 | **5.6** | 3.0 | 0.27, 0.94 | 992 |
| | 5 million, on shared processors | 2.6 | 1.1 | 0.67, 12 | 806 |

The records add no measurable CPU time to uploads. The full byte rate is **not shown** with 5 million records: that server got one core, and another run 4.3 Gbit/s.
The index takes 3.0 GB. The server starts in 0.3 s, lists one truck in 0.3 s, and all records in 128 s.

**A start reads every unexported record.** The first large run took 1.3 cores and a median of 64 ms at 1% of the sizes. I suspected the lookups of each upload, but the server
used as much while idle. The profile showed `RecordTable::find_members`, one lookup for each unprocessed record, as `IntentTakeover` requests once after a start. With 5 million it took
**272 s and 290 CPU-seconds**. With 1.5 million, the median time to saved was 78 ms during it and 8 ms afterwards. A server that exports has few such records, so this
is left; a key for each pending intent would remove it. The benchmark now waits for the scan, and reports it.

With three replicas (`local_cluster_scale.py 3 --trucks 3000 --file-rates 0 87 --file-size 500000`, one run on 8 processors), the 9,000 idle trucks took 0.06 cores and 195 MB on each server.
87 files/s and 0.34 Gbit/s on each took 0.90 cores and 265 MB, with a median of 31 ms and a p99 of 122 ms.

With the 5 million records in catalog segments instead (`history_cost.py --trucks 3000 --records 5000000`), the index has 4 MB. A rebuild took 1.3 s, a refill 1.4 s,
adding a server 0.9 s and one truck's hour 0.07 s.

## 100 servers against 10

    benchmarks/local_cluster_scale.py 100 10 --trucks 30 --file-rates 0 1 --skip-map-changes

Each server has 30 trucks and the same load at both sizes, and all run on 8 processors. The metrics do not say who votes, so the tenth highest rate stands for the busiest server without a vote;
the highest is an upper bound. The counts are **sent** frames, which include any uploads' data. A server receives about as many.

| Load on each server | Servers | Runs | Frames/s: median, tenth highest, highest | Cores per server |
|---|---|---|---|---|
| Idle | 10 | 4 | 17, 16, 17 to 18 | 0.010 to 0.014 |
| | 100 | 5 | 17, 18 to 20, 19 to 23 | 0.011 to 0.015 |
| 30 idle trucks | 10 | 3 | 31 to 32, 30 to 31, 32 to 33 | 0.024 to 0.025 |
| | 100 | 2 | 47, 48 to 49, 50 to 51 | 0.024 to 0.028 |
| One file of 100 kB a second | 10 | 1 | 65, 56, 81 | 0.033 |
| | 100 | 2 | 77 to 80, 108 to 121, 236 | 0.033 to 0.042 |

Control traffic meets the target of 100 a second in each direction. With uploads the tenth highest rate exceeds 100; the data is not counted apart, and the 1% of the trucks with 10% of the files
make a few servers busy. etcd took 0.08 to 0.12 cores for 10 servers, and 0.36 to 0.57 for 100.

Bytes per CPU-second at 100 servers were **96%** of those at 10 (2.93 against 3.06 MB) in the one adjacent pair, and 80% in another run at 100 (2.46 MB). Most of that CPU time is the fixed
cost of idle trucks, so this **does not answer** whether saturated servers keep 90%. That needs separate machines.

## What failed

- **More load overloads the 8 processors, and throughput then collapses.** At 5 files/s on each of 100 servers, which would need 9 cores, 630 of 4,968 files were saved in the interval, and some not within 30 s more.
  At one file of 1 MB a second, 211 of 1,008 were, and all within 35 s, while each server sent 1,000 frames a second and the trucks opened 4,600 new connections. Retries seem to amplify a lack of CPU time.
  That was not traced; each server had under a tenth of a core.
- **Starting 100 servers at once took about 200 CPU-seconds,** and 14 to 25 s on 8 processors. Beside a load average above 100 it exceeded the harness's 60 s in three of three runs: peer handshakes time out after 3 s and start again.
  Map changes at 100 servers were not timed.
- The first version read the counters with `haul status`, which asks every server for its trucks. That doubled the idle rate at 100 servers (41 frames/s), and took 0.5 s for each call. It now reads `/metrics`.
