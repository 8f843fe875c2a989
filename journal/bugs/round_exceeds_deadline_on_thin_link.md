# On a very thin link, a round of turns exceeds the deadline

**Found by** an independent test of admission and backoff.

**How it shows.** 200 busy trucks share a server's link of 2 Mbit/s with a queue of 1 s. Some attempts fail at the deadline of 61 s, and are repeated. The tester counted 78 and 90 in 85 s, against 12 and 14 with release
0.3.0, at 5.5 times its goodput. With [the stricter signal](delay_of_other_trucks_throttles_server.md), five runs had 0, 0, 4, 5 and 6.

**Cause,** by reading. Each admitted pool needs a share of 16 KiB and a slice of 3 s, so a round takes about 60 s.

**Open.** No fix was tried. It has no test, since it is intermittent.
