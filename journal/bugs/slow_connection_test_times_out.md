# The test of slow connections timed out, and then checked no reset

**Found by.** Runs of `tests/test_storage.py` on a busy host, and then code review.

**How it showed.** `test_slow_connections_that_fill_the_receive_memory_do_not_stop_another_truck` waited 240 s for its starting condition, 100 resets for memory.
A first fix accepted 100,000 dropped segments instead, so no test depended on a reset.

**Cause.** Out-of-order data stops at half of the budget, and resets begin only when incomplete records fill three quarters. In a run of 120 s, this workload
held at most 7.8 of 12.6 MB when sampled, and caused 1.2 million drops and no reset. Two faster workloads reached 11.5 MB, also without a reset.

**Fix.** Each mechanism has its test. The system test requires the drops, before and after another truck's send. It sends 20 s after the first 100,000,
near the peak, where it [can miss its limit](receive_memory_peak_slows_other_truck.md), and again at 240 s. Its workload and its limit of 15 s are unchanged. A unit test fills the budget with incomplete records, and requires the resets.

**Test.** The system test fails with the limit on out-of-order data and the resets both removed.
`ReceiveMemoryTest.IncompleteRecordsThatFillTheBudgetAreResetForAnotherConnection` fails without the resets.
