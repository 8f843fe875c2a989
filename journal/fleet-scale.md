# What the fleet runs found

The [performance page](../docs/performance/cluster.md) has the set-up and the final figures. None of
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

## Left as it is

- An idle truck learns that its server is dead only when it has a file, and then loses 1.6 s. Probing
  would cost idle traffic on metered links.
- With three zones of unequal size, the smallest limits the cluster: five servers (2, 2, 1) commit 573
  Mbit/s each, ten 717. Placing two copies in one zone would fix that, but a zone's loss could
  then take both.
- After the 90 s outage, 66,000 connections reopen at once and p99 is 10.8 s. Most of them are idle
  connections of the benchmark, on machines that were already near their CPU limit.
- One slow replica raised p99 commit latency by more than 20% in three of six intervals. Chain and
  deferred replication were no better or far worse ([the shape](replication-shape.md)). I suspected
  page faults on the slow server, whose whole disk was capped, but a second run counted only 23 in
  190 s; it also had no stall as long as the first run's.
