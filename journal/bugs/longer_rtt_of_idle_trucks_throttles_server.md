# A longer RTT of nearly idle trucks throttles a server

**Found by** an independent test of admission and backoff.

**How it shows.** 16 trucks send 200 bytes a second each, and their RTT rises from 60 to 400 ms. The server's pipeline limit falls to 64 KiB, and a fast truck gets 35 kB/s.

**Cause.** The lowest one-way delay is forgotten at 0.5 ms a second, so the step counts as a queue for minutes. `PipelineLimit` keeps shrinking although that does not lower the delay.

**Test.** `test_longer_rtt_of_slow_logs_does_not_throttle_a_fast_truck` in `tests/test_delay_of_other_trucks.py`.

**Open.**
