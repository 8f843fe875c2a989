# Packets that the truck's kernel dropped used up a quota

**Found by:** acceptance check

**How it showed:** service/local_drops_exhaust_quota.py. Behind a `tbf` queue, a quota of 3 MB was exhausted when the link
had carried 1.3 MB.

**Cause:** The agent counted each packet that it passed to the kernel. A full queueing discipline drops packets without an
error.

**Fix:** While it sends, a job reads each root queueing discipline's counters ten times a second. If it has dropped packets,
what the agent sent beyond the accepted bytes is subtracted from the count. Every uncertainty, such as other programs'
traffic, leaves the count too high.

**Rejected and remaining:** Subtracting the drops from later bytes failed in 1 of 3 runs, where one burst exhausted the
quota first; such a burst still closes the link until the next reading.
`IP_RECVERR` misses the drops of segments, and of packets that were already queued. A driver's
own counters may lag or be missing. Why the sender overflows such a queue so much is a question of congestion control, and is
unchanged.

**Cost:** Two netlink dumps per reading.

**Test:** `test_packets_that_the_kernel_drops_use_no_quota` in tests/test_agent_local_queue.py.
