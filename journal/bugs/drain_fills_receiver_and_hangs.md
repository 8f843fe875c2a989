# A drain filled its receiver and then waited

**Found by** an independent test of the core: core/drain_fills_receiver_and_hangs.py. The command waited for its whole timeout, although it should exit with 75 if a receiver lacks the space.

**Cause.** The space was checked only at the start, from the mean size of a partition. With few trucks that estimate is far too low.

**Fix.** A server reports in etcd that its disk refuses a copy of the handoff. After 10 s of that, the command exits with 75 and names it. The handoff continues once it has space.

**Not covered.** The receiver still fills up first, since the servers do not publish the sizes of their partitions. The script also demands that no handoff be left running, so it still exits with 1.

**Cost.** A fifth number in a server's report, which release 0.2.0 skips.

**Test.** `HandoffTest.ReceiverReportsThatItLacksSpace`.
