# A drain filled its receiver and then waited

**Found by** an independent test of the core: core/drain_fills_receiver_and_hangs.py. The command waited for its whole timeout, although it should exit with 75 if a receiver lacks the space.

**Cause.** The space was checked only at the start, from the mean size of a partition. With few trucks that estimate is far too low.

**Fix.** A server reports in etcd that its disk refuses a copy of the handoff. After 10 s of that, the command exits with 75 and names it. The handoff continues once it has space.

That alone still filled the receiver. Each server now also publishes the partitions of the trucks that have more than 1/64 of its bytes. The check counts those for their actual receivers, and uses the mean only for the rest,
so the drain is refused before it starts.

**Not covered.** Many smaller trucks can still move to one receiver by chance, beyond the margin of 20%, and trucks keep uploading. The first part of the fix reports that.

**Cost.** Up to 129 further numbers in a server's report, which release 0.2.0 skips, and one pass over the trucks' totals every 100 ms.

**Test.** `HandoffTest.ReceiverReportsThatItLacksSpace`, `DrainSpaceTest` and `test_drain_is_refused_if_one_truck_exceeds_the_space_of_its_receiver`.
