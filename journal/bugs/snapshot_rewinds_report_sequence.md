# After a truck returned to a snapshot, old reports outranked new ones

**Found by** an independent test of [the order of reports](fast_server_clock_restores_old_report.md), whose second fix caused it.

**How it showed.** After a snapshot from before the last reboot, every report was ignored, so `request --wait` hung. After one of the same boot,
a replica that had been stopped brought back the old report and listing.

**Cause.** A snapshot rewinds the boot id and the monotonic time. The rule for that covered only one report, of the same boot, on the receiving server.

**First fix.** A sequence also has the boot's date by the truck's system clock, and proves no order that both this clock and [the start of the session](delayed_listing_replaces_later_one.md) contradict. If that clock is
rewound too, a server that sees a sequence go back in a later session orders all further reports of that boot by their dates.

**What that left.** A truck whose system clock stays rewound gives only the servers' dates as evidence. Between replicas they cannot override a sequence, since [they may be wrong](fast_server_clock_restores_old_report.md). Its listings then lose against an older one that a returning replica has, and so do reports to a server that never saw the older one.
A message from before the snapshot that arrives, or is dated, after the start of the new session also wins, until the truck connects again or its monotonic clock has caught up.
The same evidence describes a delayed message, which is the more common case.

**Cost.** About 6 bytes in each report and listing, and one report after a forward step of the truck's clock. It also [misordered reports across a backward step](backward_truck_step_restores_old_report.md).

**Fix.** [Session numbers](../report-order.md) order reports and listings, so neither a date nor a monotonic time of an earlier session decides.

**Test.** The snapshot tests of `tests/test_fleet_report_order.py`.

**Also shown by** `operations/snapshot_of_earlier_boot_freezes_reports.py`, `operations/snapshot_restores_old_report_and_listing.py`.
