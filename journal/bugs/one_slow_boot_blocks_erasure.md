# One server's slow boot postponed erasure in the whole cluster

**Found by** an independent test of [the fix for earlier boots](clock_step_erases_files_of_earlier_boot.md), which caused it.

**How it showed.** One of three servers rebooted ten days slow. `erase --older-than 7d` then skipped a file that was twelve days old.

**Cause.** A server's first reading precedes its peers' clocks, so adopting their median is a forward step. The fix applied it to all earlier dates.

**Fix.** A boot's record shows whether a majority of the clocks has given the present setting. A step from any other setting corrects only the dates of that setting.

**Cost.** One more document update for each boot of a cluster's server. If all servers reboot, and each steps before it has reached a majority,
that step counts as part of the reboot: each reads the same as an outvoted server that is corrected.

**Test.** `test_one_slow_boot_in_a_cluster_postpones_no_erasure` failed without the fix; also `ClockHistoryTest`.
