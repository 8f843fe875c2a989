# A large congested cell can still throttle the trucks outside it

**Found by** an independent test of admission and backoff.

**How it shows.** 60 trucks share a cell of 10 Mbit/s with a queue of 500 ms, and are an idle server's only other input. In 3 of 6 runs, a truck with 30 Mbit/s outside the cell saved 2 to 5 MB in 20 s. With release 0.3.0 it saves 30 MB in 9 s.

**Cause.** Probably that the limit does lower this delay, and that the fast truck's share is too small to become the majority of the bytes.

**Test.** None, since it is intermittent. `test_congested_cell_does_not_throttle_a_truck_outside_it` in `tests/test_delay_of_other_trucks.py` has the set-up.

**Open.**
