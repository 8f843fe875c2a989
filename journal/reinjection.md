# Reinjection by one prediction and one budget

Version 0.1 had seven triggers, each with its own threshold and ration. Behind a window clamp they sent almost half of the
file twice. Now a segment is *late* if a copy is predicted to arrive sooner, and an overdue segment is predicted to take as
long again as it has so far. Late data displaces new data only within a budget, which accrues while the DATA_ACK advances
slower than 50 kB/s. Data that is known to be lost needs no prediction.

All figures are simulated. Times are multiples of the ideal time.

| | Seven triggers | One prediction |
|---|---|---|
| 200 generated roads, used for tuning: median, p90, worst | 1.051, 1.134, 1.38 | 1.046, 1.120, 1.30 |
| Their reinjected bytes | 1.0% | 0.5% |
| 80 roads with a window clamp: median; payload bytes sent per byte | 1.30; 1.147 | 1.19; 1.037 |
| 8 Mbit/s and 50 ms with a clamp, beside 4 Mbit/s and 170 ms | 1.50; 1.475 | 1.04; 1.013 |
| Longest pause in `tunnel`, `depot_exit`, `fast_path_loss` (s) | 0.16, 0.17, 1.30 | 0.20, 0.31, 1.74 |

The longer pauses are the price of fewer copies.

## Ablations

Measured during tuning, when the mean over the 200 roads was 1.060.

| Change | Result |
|---|---|
| The budget also pays for copies more than 20 KiB ahead of the DATA_ACK | 5.9% reinjected beside a 700 ms path with 5% loss; 10% with a budget of 80 kB/s |
| A budget of 30 kB/s | Mean 1.059, but the p90 pause grows from 1.12 s to 1.29 s |
| Copying starts at a budget of 20 KiB in place of 10 | Mean 1.060; simulation tests fail |
| The budget is not filled when a subflow falls silent | Pauses of 0.37 s in `tunnel` and 0.36 s in `nat_rebind`, in place of 0.20 s |
| A silent subflow's data is lost after 4 s in place of 1.5 s | Mean 1.059 |
| A subflow that lags by 3 s keeps its data | After a collapse to 50 kbit/s at an RTT of 700 ms, the DATA_ACK crawls until 15 s in place of 8.5 s |
