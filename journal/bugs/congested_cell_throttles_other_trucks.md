# A congested cell throttles the trucks outside it

**Found by** an independent test of admission and backoff.

**How it shows.** 24 trucks share a cell of 3 Mbit/s with a queue of 1 s. A truck on a fast link takes turns with them, and needs over 20 s for 30 MB instead of 0.2 s.

**Cause.** The median queue delay of the pausing senders counts as that of the server's link.

**Test.** `test_congested_cell_does_not_throttle_a_truck_outside_it` in `tests/test_delay_of_other_trucks.py`.

**Open.**
