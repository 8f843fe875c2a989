# Saturated links committed 1% of their capacity

**Found by** an independent test of overload (K93).

**How it showed.** 1,000 trucks filled three servers' links of 10 Mbit/s, and committed 0.0 to 0.1 Mbit/s. 30 trucks commit 8.6.

**Cause.** All trucks sent at once. The pipeline limit took samples only from commits, which that burst prevented, and it never admitted fewer than 128 pools.

**Fix.** See [the design](../link-admission.md). From 10 to 50 s, in one run of each step:

| Step | Mbit/s |
|---|---|
| A small start, signals from the trucks' packets, and a minimum of four pools | 4.5 to 7.7 in four builds, depending on the redirections |
| No evacuation into another server's queue: the servers' delays took turns, and moved up to 100 trucks a second | 7.3 |
| A slice lasts until its first commit, and its last bytes are stored instead of discarded after 5 s | 7.9 |

**Wrong guess.** The report asked for a timer that samples the peers' delay. The trucks' own packets show the congestion earlier, and also where the peers have other links.

**Cost.** On links this slow, a round takes over a minute, since each admitted pool needs one TLS record.

**Test.** `tests/reproductions/overload/saturated_links_commit_little.py`, and `PipelineLimitTest.AQueueInFrontOfTheServerStartsTheLimitWithoutARelease`.
