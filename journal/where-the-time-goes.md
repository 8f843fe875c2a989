# Where the time goes at full size

**Question for separate machines.** With 120,000 trucks on 40 servers, which resource ends a shift change's backlog, and who finishes last?
One machine cannot hold 40 servers and generators for that many trucks.

[The later runs](backlog.md) have today's table. They refute the guess below that the reads before evictions were the cause.

## Set-up

The trucks, servers and file rate are the target's. **The cores and bytes are not:** a virtual machine had at most 8 vCPUs, half of a target server,
and its network is a tunnel that carries 2.1 Gbit/s into a server, where the target's peak needs 21. File sizes are therefore scaled, to 5% and 3%.

40 servers in three zones export to sinks on their own hosts. 40 generators run 3,000 trucks each on the `udp` network: three links, 50 Mbit/s, 55 ms, a control
connection, and a third of the links strip options. One more host has etcd, the sinks' shared state and the monitor. Processors differ between hosts. Each column is one run.

    run_fleet.py prepare --servers HOST... --etcd HOST --bucket HOST
    run_fleet.py etcd 0 --data-dir DIR;  run_fleet.py bucket;  run_fleet.py monitor --duration 150 > monitor.jsonl
    run_fleet.py sink N > sink.jsonl;    run_fleet.py serve N --data-dir DIR --export;  run_fleet.py init
    run_fleet.py usage ROLE N --duration 150 > usage.jsonl
    run_fleet.py load N --start-at UNIX_TIME --verify 0 --threads 6 --trucks 3000 --connections 3000 --subscribe \
        --rtt-ms 55 --truck-mbit 50 --stripped-fraction 0.33 OPTIONS > load.jsonl
    run_fleet.py report;  run_fleet.py phases

| Run | `OPTIONS` |
|---|---|
| Backlog: 240,000 files of 107 GB arrive at 93,500 trucks within 2 s | `--duration 2 --file-rate 3000 --size-scale 0.05 --drain 90` |
| Peak: 3,480 files a second, three times the target's mean, at 7.5 Gbit/s | `--duration 110 --file-rate 87 --size-scale 0.03 --drain 25` |

## The backlog

**The limit is 31 s.** Each byte enters three servers, and `iperf3` from a generator and three servers at once carried 2.08 Gbit/s into the mean server. The other
bounds are lower: the busiest truck's links 7.1 s, the disks at 1.2 GB/s 6.7 s, and the processors 1.9 s at the 5.7 CPU-seconds per GB that their primitives cost.

The second and third columns share other machines, whose network gave a limit of 32 s. They ran in the reverse order. 88248be0 has admission control, predicted ACKs and shared batches.

| | dcaba311 | dcaba311 again | 88248be0 |
|---|---|---|---|
| **All files saved, and over the limit** | **89 s, 2.9 times** | **86 s, 2.7** | **106 s, 3.3** |
| Seconds until half, 90% and the last have finished: | | | |
| Generators connect 249,000 connections, before the files | 11.4, 12.5, 13.1 | 11.5, 13.4, 13.7 | 17.6, 23.3, 23.6; in the next run 11.8, 12.9, 13.1 |
| Trucks save their files | 11.5, 49, 89 | 12.4, 54, 86 | 17.3, 67, 106 |
| Servers store their third copies | 82, 87, over 115 | 85, 87, over 116 | 98, 106, over 116 |
| Servers export | 74, 109, over 117 | 85, over 116 | 110, over 116 |
| A file under 200 kB: median, p99 | 5.1 s, 59 s | 5.7 s, 64 s | 7.2 s, 80 s |
| A larger file | 37 s, 66 s | 42 s, 70 s | 51 s, 89 s |
| A server's 8 cores until 90% of the trucks had finished: | | | |
| Computing: packets, disk, ingest | 1.01, 0.75, 0.49 | 1.00, 0.69, 0.46 | 1.00, 0.50, 0.39 |
| Computing: peers, handshakes, HTTP | 0.27, 0.18, 0.18 | 0.26, 0.19, 0.18 | 0.24, 0.17, 0.16 |
| Sending: the tunnel and kernel threads; the sink | 2.20; 0.45 | 2.12; 0.52 | 2.14; 0.59 |
| Idle with disk requests pending; idle otherwise; taken by the hypervisor | 0.48; 1.67; 0.15 | 0.48; 1.69; 0.40 | 0.43; 1.95; 0.39 |
| Its disk is busy; Gbit/s that it sends | 61%; 1.54 | 64%; 1.46 | 59%; 1.28 |
| A generator's 8 cores: trucks, tunnel, idle | 4.07, 1.60, 2.40 | 4.01, 1.54, 2.47 | 4.04, 1.59, 2.50 |

The following describes the first run, in which a server sent 4.4 bytes per committed byte.

**What they waited for** was the network. The tunnel's main thread ran for 0.98 s a second on every server, and the servers sent slightly more than `iperf3` had (1.45 Gbit/s).
Half of that was avoidable:

- A replica that evicts more than 5 s after the export [reads the object first](bugs/early_eviction_trusts_etag.md). Under a backlog all are late, and their downloads take
  the network from the trucks, which makes them later. Three servers showed this at once, when the first sink refused those reads.
- Nothing limits how many trucks send at once. They opened 153,000 further connections, 600 handshakes timed out, and 7,000 copies needed repair.

**The last ones** were starved, and had no more work. The rate fell below a tenth at 68 s, with 99% of the files saved. Of the 151 trucks that needed over 72 s, 147 used three
entry servers. Two of those took 1 MB/s from their trucks, where two others took 43 and 73, while they received the usual 100 MB/s as replicas. So the peers' kernel TCP
seems to displace the trucks on a full link. The delay by which trucks choose a server was normal there, and they stayed through commit gaps of up to 27 s.

### Is 88248be0 slower?

**Question for separate machines:** did predicted ACKs, or another change, cause those 106 s? Twelve servers and twelve generators ran the same backlog per server, once with each
pair of builds. Seconds until the servers had committed half, 90% and 99% of the bytes:

| Servers | Trucks | Seconds |
|---|---|---|
| dcaba311 | dcaba311 | 26.9, 44.8, 55.5 |
| 88248be0 | 88248be0 | 25.2, 42.1, 51.2 |
| 88248be0 | The same without predicted ACKs | 23.9, 40.6, 51.1 |
| 88248be0 | dcaba311 | 27.5, 47.0, 55.3 |

So it is not slower with twelve. The slow run also connected slowly, which its successor did not, so its hosts may have been slow then. A cause that needs 40 servers is not excluded.
The trucks' own records of these runs were lost, since I released the machines after an incomplete download.

### What stands in the way

- **Admission does not see a full link.** At most 485 of 93,500 trucks were told to wait in the samples that I read, since the processors had spare time.
  [Three controllers](bugs/saturated_server_link_collapses_throughput.md) gave no reliable gain on one machine. The [pipeline limit](pipeline-limit.md) came after these runs.
- **Small files wait behind the bulk** of other trucks, and trucks stay with a starved entry server.
- **Two of three bytes on that link are replicas.** [Archive commits](archive-commits.md) remove them, and were not run at this size, since the sinks would then carry the bytes.
- **This network's cost is per packet, on one thread.** The target's byte rate needs real network interfaces, and a generator below today's 7 cores per Gbit/s.

### Release 0.3.0

The same backlog at 4b93cb1a, with the [pipeline limit](pipeline-limit.md), on other machines. Their network carried 2.33 Gbit/s into a server, so the limit is 28 s.

| | One run |
|---|---|
| **All files saved, and over the limit** | **97 s, 3.5 times** |
| Seconds until half, 90% and the last have finished: | |
| Generators connect, before the files | 11.5, 12.1, 12.9 |
| Trucks save their files | 13.0, 54, 97 |
| Servers store their third copies; export | 87, 93, 121; 123, 135, 139 |
| A file under 200 kB, and a larger one: median, p99 | 6.2 s, 66 s; 39 s, 70 s |
| A server's 8 cores until 90% of the trucks had finished: | |
| Computing: packets, disk, ingest, peers, handshakes, HTTP | 1.00, 0.56, 0.43, 0.26, 0.16, 0.15 |
| Sending: the tunnel and kernel threads; the sink | 2.22; 0.70 |
| Idle with disk requests pending; idle otherwise; taken by the hypervisor | 0.40; 1.88; 0.14 |
| Its disk is busy; Gbit/s that it sends | 58%; 1.57 |

**The limit gained nothing here,** although it triples the rate behind a token bucket. This network is bound by the tunnel's main thread, which again ran for 0.98 s a second, and
the peers' delay mostly stayed under the limit's 300 ms: it was active on at most 2 servers from 16 to 43 s, and on 29 at 61 s. I had expected the opposite.

The servers sent 63 Gbit/s while they committed 13. Replication was 28 of those. The rest is ACKs and, by elimination, the sinks' replies to the reads before late evictions.
**Those reads are the next thing to remove:** postponing them while trucks wait and the disk has room would free up to half of the link. It needs a signal that this network gives, so it was not tried.
**That guess was wrong:** without those reads, 12 servers took 44 to 47 s, and with them 38 to 48. The bytes sent were those of the busiest interface, which was the loopback with its exports.
The tail from 54 to 97 s was not traced again; 90% of the bytes were in files that were saved by 60 s.

## The peak

| Before the fault | dcaba311 | 88248be0, on other machines |
|---|---|---|
| A file under 200 kB beyond its links' time: median, p99 | 86 ms, 349 ms | 84 ms, 515 ms |
| A larger file | 307 ms, 862 ms | 306 ms, 1,327 ms |
| haul's cores per server; CPU-seconds per GB | 2.25; 96 | 2.13; 91 |
| Of those, over the whole run: packets, disk, ingest, peers | 0.68, 0.62, 0.45, 0.29 | 0.42, 0.38, 0.31, 0.16 |
| Per file: frames between servers; commit batches | 38; 4.5 | 31; 4.0 |

The fourth row is not comparable: it includes the restarted servers, whose counters began again.

Scaled files make the cost per file visible, and it is 26 ms. More than half of each thread's samples are in the kernel, in wake-ups, task switches and notifications
of the virtual disk. With 39 peers and 8 threads, almost nothing is batched. A scrape of one server's metrics is 4.5 MB.

**A zone and one more server** were killed at 45 s, and started at 90 s. The drain began 9 s after the fault. But 8% of the trucks saved nothing until the
servers returned, because the generator, unlike an agent, never took a new epoch. It now does. The others' p90 rose from 0.24 to 1.2 s. Every file was saved.

With that generator and 88248be0, the cluster kept 7 Gbit/s on 25 servers. Small files that were queued in the fault's first 5 s took 9.9 s at p99, and 1.6 s after 20 s. But 27 to 67 of each
14,000 still took over 5 s then, and the worst file took 53 s, until the servers were back. So the target of 30 s for every truck is missed; I did not trace those trucks.

## Mistakes in the method

- The sinks had a port each, which 0.3 takes for different archives. Each server now has a sink on its loopback address, so an export crosses no network, while a read usually does.
- In the backlog run, the sinks exceeded their database's 10,000 connections, so 7,620 files were not yet exported when sampling ended.
- Sampling ended too early in every run: 5,600 to 9,500 files of the later backlogs, and 4,300 of the second peak, were not exported yet. No run shows that they all arrive.
- The monitor ended at the peak run's fault, on a truncated reply. 178 files that completed during the later handoff were not exported within 30 s; `export_delay` is 2 minutes.
- The generator's trucks do not check the order of names, so their files take one round trip less than an agent's.
