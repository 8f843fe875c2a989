# Wrong clocks and changes of reset_day reset a quota

**Found by:** independent test of the agent

**How it showed:** agent/quota_resets_with_slow_clock.py, quota_resets_with_remote_reset_day.py,
quota_resets_when_reset_day_changes.py and exhausted_link_is_used_with_fast_clock.py. An exhausted link carried its quota
again.

**Cause:** Counts were keyed by a month that depended on `reset_day` and on the system clock, and were moved irreversibly to
any earlier month.

**Fix:** Counts are kept by day, and summed from the present reset day on, so no setting changes them. The billing time is
the last server's time plus the run time, and is stored. Later days count too, until a month starts before them. If the
system clock says that a reset is due, the control connection asks a server, even with `--once`.

**Rejected and remaining:** Carrying a monthly total over to the new reset day would miss or add the days between the two.

**Cost:** The state has up to 36 days per link, in an appended field; the monthly totals remain for older releases. After a
restart in a new month, an exhausted link needs one control connection first.

**Test:** `LinkBudgetTest.CountFollowsEachChangeOfTheResetDay`, `ClockThatFallsBehindAndReturnsLosesNoByte`,
`RemoteControlTest.SystemClockAloneResetsNoQuota`.
