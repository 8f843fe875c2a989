# Slow trucks throttle an idle server

**Found by** an independent test of admission and backoff.

**How it shows.** Beside 12 to 300 trucks with links of 64 kbit/s, a fast truck gets 50 to 200 kB/s and takes turns with them. Release 0.3.0 saves its 30 MB in 0.4 s.

**Cause.** `QueueDelayEstimator` takes a gap of 150 ms for a pause. Below 0.1 Mbit/s every segment follows such a gap, so a truck's own queue counts as the server's. Fast trucks give no samples to the median.

**Test.** `test_slow_trucks_do_not_throttle_a_fast_one` in `tests/test_delay_of_other_trucks.py`.

**Open.**
