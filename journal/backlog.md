# A shift change's backlog

**Question for separate machines.** Behind token buckets on one machine, balancing shortens the backlog's tail, but the pipeline limit also gained only there.
Which changes shorten the backlog where the network's cost is per packet and the processors differ, and what bounds it then? Twelve servers answer that;
one run with 40 shows whether it holds at full size.
