# Path MTU

0.1.1 started at the negotiated size and ignored ICMP. Behind an MTU of 1,400, 200 kB took 1.9 to 2.6 s in place of 0.6, and
on paths of 200 to 700 ms the detection broke the 2 s limit, again on each connection of a pool.

| Option | Result |
|---|---|
| Start at 1,280 and probe upward | Kept. 200 road workloads, time over the ideal: median 1.166 to 1.127, p90 1.504 to 1.416 |
| Probe only after 16 delivered segments, and only with data behind the probe | Kept, not measured alone: a lost probe then never delays a handshake or waits for a timeout |
| Obey ICMP that quotes a segment in flight | Kept. Through a Linux router, the search ends after one lost probe. Clients on the `packet` network only |
| Remember the MTU per interface | Not built. With a safe start, it would save only a few lost probes |
| After suspected merging, probe the previous size | Kept; the negotiated size may exceed the MTU, which held the size at 476 for 30 s |
| Repeat that probe with a backoff | Dropped: a real merging path took 15.4 s against a limit of 10 |
