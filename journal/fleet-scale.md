# What the fleet runs found

The [performance page](../docs/performance.md#fleet-on-separate-machines) has the set-up and the final figures. None of
these problems showed in the seeded simulation, which checks safety and eventual progress
with small files, but not how long anything takes.

## 25,000 connections committed nothing

The first run on five servers collapsed: 111,281 reconnections and 0 bytes. I suspected the tunnels,
then colliding source addresses. The generator's socket had 7.6 million `RcvbufErrors` against 19,000
datagrams read. It read one batch of 64 per turn of its loop, while a turn opened hundreds of
connections, so replies were dropped and every truck raced another server. The turns were long
because 67% of the CPU time was key generation: haul set no TLS groups and inherited P-384 from the
host's `openssl.cnf`. Waiting for the server's answer before opening more connections did not help by
itself. With X25519 and a drained socket together, 8,333 connections opened in 5 to 9 s.

## Repair congested itself

After a power cut at 9 Gbit/s, the restarted server repaired at 20 to 60 MB/s against a limit of
105, its memory rose by 270 MB, and its reads timed out. Sixteen concurrent reads of 4 MiB took longer
than the 400 ms hedge delay, so each was requested again every 400 ms. My first guess, that reads
returned one small extent per sync, was wrong. Running repairs are now limited by bytes (16 MiB), and
a source that still sends other messages gets 2 s (`4711dbe`; the two were not measured apart).

| One run each | Before | After |
|---|---|---|
| Start of the server until its queue is empty | about 40 s (18 s outage) | 15 s (15 s outage) |
| Timed-out operations per second meanwhile | up to 5.8 | 0 |
| Longest commit gap when a second server died | 13 s, 20 s after the start | 1.8 s, 23 s after the start |
| End of a zone's isolation until the queues are empty | about 60 s (40 s isolated) | 25 s (35 s isolated) |

## A map change stalled running uploads

At each map change, 40 to 70 uploads on healthy servers stopped for 1.9 s, until their trucks moved.
A write restarted its request numbers under the new map. Replicas ignore a lower number than they
have seen, so they kept echoing the old position, and the entry server never saw that appends had
been dropped. The unit test for a running upload had too few requests before the change to notice.
After `fc078fa` the longest gap of such an upload during a handoff was 0.44 s.

## The file that stayed unsaved was not stalled

Its 8 Mbit/s truck had 154 MB queued, of which about 3 MB were sent before the outage. From the links'
return at 305 s that takes until 456 s, and the generator stopped at 440 s. The three files ahead
were saved at 380, 414 and 420 s, at the link's rate. The truck has no commit gap above 0.2 s after
331 s, and the generator also records a gap that is open when it stops.

## 10.8 s after the outage is the reconnection of idle connections

It is not a retry schedule: the generator queues a failed file again at once. A road generator reopens
2,189 connections on three threads, and its trucks with files wait among them. A depot generator
reopens 100, with the same client and the same servers. Seconds until the next commit, median / p99:

| Servers | Depot generators | Road generators |
|---|---|---|
| 40, 4 vCPUs | 0.7 / about 3 | 3.5 / about 11 |
| 6, 4 vCPUs | 0.6 / 1.5 | 2.3 / 4.4 |
| 6, 8 vCPUs | 0.4 / 0.6 | 2.8 / 4.7 |

More cores help the depots but not the road generators, which keep their three threads. I did not
vary the thread count.

## Small files under the fleet load

I looked for a cheap cause of the 267 ms over the ideal at p99 and found none. Files behind a large one
give the worst cases (8.6 s), but without them p99 is still 249 ms on the road and 160 ms in depots.
It is spread over all generators. Batching never delays a file's last byte, and the first 256 KiB do
not wait for the open.

Six servers with the same load each meet the target for 100 kB files. Even there a UDP echo between
servers takes 15 to 29 ms at p99, and a file crosses that network in three quorum rounds besides its
own round trip. On 4 vCPUs a server's threads ran for 0.9 s per second and waited 1.6 s for a CPU; the
tunnels ran for 1.2 s. On 8 vCPUs they waited 0.6 s, but steal time rose from 0.2 to 1.4 s, so p99 fell only
from 90 to 79 ms. The 40-server run had less spare CPU.

I had looked in the wrong place: timestamps on the replicas showed [three slow syncs](slow-replica.md) per
file. After that fix, 40 servers with 4 vCPUs needed 141 ms at p99, rising with the load: 68 ms
in the first 20 s, 86 ms at about 6 Gbit/s, and 150 to 180 ms at 9. The tunnels' threads ran for 1.3 s per second and waited up
to 4 s for a CPU, and a bare echo took 24 to 37 ms at p99.

I expected 8 vCPUs to settle it. The median fell from 34 to 23 ms and the server's threads hardly
waited, but the echo did not improve, and p99 rose to 189 ms: three generators and four servers lost 1 to 2 vCPUs
to the hypervisor. The other generators' p99 was 73 to 239 ms. I made those three machines sinks for the
later runs. Half the file rates then gave 56 ms, and the first 60 s of the fault run, while the load rose to 9 Gbit/s, 95 ms.

The fleet generators' own small files are slower than the probes. Each is the first on its
connection, which costs 39 ms over the ideal on loopback. Their median also fell from 63 to 27 ms during a run, as joins replaced the
original subflows, and p99 from 263 ms in the first 20 s to about 110 ms. My guess, not tested, is that RTT samples from the start's burst of
handshakes lower the pacing rate until new samples replace them.

## One wrong hash at a sink

The fault run's sinks counted one object with a wrong SHA-256. It had 6,815,744 of 14,214,479 bytes, and
the same key arrived again, intact. The sink had stored a request that ended before its `Content-Length`, as no S3 server
does. It now rejects such a request.

## Two faults of supervision

- **A healed partition drained a healthy server.** Servers return one by one, so the last was the only
  one missing, and long overdue. A server that has seen a partition, or was paused, now waits a full
  `replacement_timeout` again. That left out a server with no turn at supervision during the partition
  (turns are 13 s apart on average with 40 servers, and 133 s with 400), and one that was itself cut off
  for less than the timeout. A turn now also counts every server whose `alive` key has another creation
  revision than at the previous turn: whoever was missing at any moment in between is either still
  missing or has created its key again. A marker key in etcd was rejected, because some server must have
  a turn to write it; a turn in every round, because etcd's load would be quadratic. The cost: restarts
  of more than a tenth of the servers between two turns delay that server's replacement too. With
  a timeout of 5 s or less, the first of two servers can be overdue before the second is missing.
- **A restored etcd blocked a handoff.** The snapshot kept a server's lease with an older finished epoch,
  and the server wrote only changed values. It now reads the key back during a handoff. Writing it
  every second would grow etcd's history without bound.

## Left as it is

- An idle truck learns that its server is dead only when it has a file, and then loses 1.6 s. Probing
  would cost idle traffic on metered links.
- With three zones of unequal size, the smallest limits the cluster: five servers (2, 2, 1) commit 573
  Mbit/s each, ten 717. Placing two copies in one zone would fix that, but a zone's loss could
  then take both.

## Release 0.2

Every host gets the plan directory, and the `*.jsonl` files are collected afterwards:

    run_fleet.py prepare --servers HOST... --etcd HOST... --sinks HOST...
    run_fleet.py etcd N --data-dir DIR
    run_fleet.py sink N > sink.jsonl
    run_fleet.py serve N --data-dir DIR --export \
        --set 'cluster.replacement_timeout="30s"' --set 'cluster.export_delay="20s"'
    run_fleet.py init
    run_fleet.py monitor --duration 580 > monitor.jsonl
    run_fleet.py agent N --data-dir DIR --duration 375 > agent.jsonl
    run_fleet.py load N --start-at UNIX_TIME --duration 375 --drain 135 --verify 0 --threads 3 --trucks 300 \
        --rtt-ms 55 --forged-join-rate 2500 --stripped-fraction 0.33 OPTIONS > load.jsonl
    run_fleet.py report --arrivals 0 62

| Generators | `OPTIONS` |
|---|---|
| 10 depots | `--connections 300 --truck-mbit 50 --file-rate 4 --busy-connections 1 --reconnect-at 30` |
| 30 on the road | `--connections 6200 --truck-mbit 8 --file-rate 2.6 --join-rate 300` |
| Scaling: one on each server's host, 20 s, no export or stripping | `--connections 120 --busy-connections 24 --truck-mbit 50 --rtt-ms 20` |

| Commit | p99, healthy | p99, one link at 100 Mbit/s | Connections that server kept | Power cut of every server |
|---|---|---|---|---|
| 126be84, 200,000 connections | 12.3: the start never converged | | | |
| 126be84, 25,000 connections | 1.28 | 1.29 | 81% after 45 s | |
| 765c436 | 1.21 | 1.24 | 60% after 40 s | [No recovery](upload-handshake-overload.md) in two minutes |
| 44dd8d2 | 1.20 | 1.15 | 41% after 22 s | 9.9 Gbit/s again within 20 s of the start |

**The healthy p99** was traced at 126be84. Road trucks stayed at or under 1.24, most generators under 1.13. The tail is depot files of 10
to 17 MB, whose ideal is 2 s: they lose about 0.5 s, because an idle pool opens its plain connections only when a file
arrives, and all links then start slowly. Keeping those connections open would cost idle bytes; it was not tried.

**A slow disk** moves no truck, and need not: the other two replicas commit. Its server's memory grew from 0.6 to 1.26 GB. The attempt
to leave a server a tenth of its CPU time (one core, shared with a busy loop at a higher priority) left it about half. The server whose link had been slow
shed two thirds of its remaining connections 40 to 65 s after its recovery; the cause is unknown.

**Scaling** was 81% in one run at 126be84, and 75, 75 and 78% at 44dd8d2 on other machines.

| Servers | Busiest entry over the mean | CPU-s per GB | Peer frames per MB | Repair over committed bytes |
|---|---|---|---|---|
| 10, 126be84 | 1.27 | 14.0 | 26 | 19% |
| 100, 126be84 | 2.12 | 17.3 | 42 | 2% |
| 10, 44dd8d2 | 1.19 to 1.35 | 13.2 to 14.7 | 30 | 15 to 17% |
| 100, 44dd8d2; two runs, first 7 s with the start-up | 1.51 to 1.62 | 22 | 62 | 0.1% |

Entry selection evened the load, but did not raise the rate. With 24 busy trucks and 60 peers per server, a frame carries one upload's batch, so
batching per peer gains nothing, and each further frame also crosses the tunnel, which shares the four cores. Ten saturated servers
still repair a sixth of what they commit, although three servers on one machine no longer do.

**The report of the last run failed** for 2 of 1,000 requests. Both `request --wait` commands were waiting at the server that was destroyed,
and exited with 75 about a minute later. The benchmark repeated them, and haul answered rightly that no such file was on the truck any more. Both clips
were saved within a second and are in the archive, but were not read back. The benchmark now goes on to `get` in that case; it has not run since.
