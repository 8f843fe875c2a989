# The delay of some trucks throttled an idle server

**Found by** an independent test of [the links' admission](../link-admission.md), before its release.

**How it showed.** A fast truck got as little as 35 kB/s from an idle server, beside any of these groups.

| Other trucks | Cause | Fix |
|---|---|---|
| 30 on links of 64 kbit/s | Each of their segments follows a gap of over 150 ms, so their own queues counted as the server's | A sample is at most 256 bytes long, and was sent after its predecessor had arrived |
| 16 slow logs whose RTT rose to 400 ms | The lowest delay is forgotten only over minutes | No delay counts below 2 Mbit/s of input. One that the limit has not lowered for 10 s becomes the base |
| 24 in one congested cell | The queue is real, but not the server's | It does not count while most bytes arrive without a delay, and commit |

**Wrong guess.** The median of segments after a pause was taken for free of the trucks' own links. Fast senders give no such samples, so any delayed minority owned it.

**A failed attempt.** With these rules alone, one run of `saturated_links_commit_little.py`'s load fell from 7.9 to 2.2 Mbit/s, on processors that other tests shared. Connections that start behind a full queue probably looked
undelayed. Input that does not commit for 1.5 s now starts the limit by itself, and two runs had 7.5 and 7.7.

**Cost.** After a longer route for most bytes, the server is throttled for 10 s.

**Test.** `tests/test_delay_of_other_trucks.py`, `PipelineLimitTest` and `QueueDelayEstimatorTest`.
