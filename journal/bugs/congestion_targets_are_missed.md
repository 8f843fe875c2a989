# Some depots are slower than with `bbr` (open)

**Depots.** 9 of 100 simulated depots and 3 of 200 arrivals took over 1.05 times as long as with `bbr`; see
[expiring-verdicts.md](../expiring-verdicts.md). Most were the link's [own loss](../own-loss.md), which passed for other flows.

**Open.** Wi-Fi above 300 Mbit/s with a queue of 3 to 6 ms still overflows it often enough to start yields and contention, and misses each rise of
its rate meanwhile: `crowded_wifi_111` and `116` take 1.38 and 1.58 times their ideal. `crowded_wifi_9000065` takes 2.56 (1.63 times `bbr`), and took about 1.3 before those changes. Docks lose 4% to the server's window, which was not traced.
In `arrival_9100020` (1.45; `bbr` 1.27) the rate falls by 17% during a first yield, which the reclaim cannot tell from other flows. The
confirmed yield then runs through a fade and stays at a tenth of the link for 4 s. That is the expected failure, `test_rare_depot_is_as_fast_as_with_bbr`.

Transport seed 1783, which first failed with that revision, had [another cause](split_partial_ack_stalls_recovery.md).
