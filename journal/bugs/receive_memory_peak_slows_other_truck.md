# At the peak of the receive memory, another truck's upload is slow

**Found by** the send that [the test of slow connections](slow_connection_test_times_out.md) gained near the peak, in one of three runs of the system tests on a loaded host.

**How it shows.** 2,000 slow trucks with 5% loss fill a server with `limits.memory = "64MiB"`, and their handshakes still contend. A truck on loopback
committed steadily, but only 352 kB of 5 MB within the test's 15 s. Nothing was lost.

**Cause.** Not traced. The run had over 100,000 segments dropped for memory, so the other truck's segments or window are probably limited too. No fix was tried.

**Fix.** The memory now [admits only a few hundred of those trucks at once](../admission.md), and a new truck gets one of the next time slices.

**Test.** `test_slow_connections_that_fill_the_memory_do_not_stop_another_truck`, with the same load and limit, and no expected failure. It starts from the first preemptions,
since the server no longer drops 100,000 segments early in the run. `ReceiveMemoryTest` asserts those drops.
