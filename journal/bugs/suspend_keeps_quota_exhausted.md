# A quota stayed exhausted after a suspend into the next month

**Found by:** acceptance check

**How it showed:** service/suspend_keeps_quota_exhausted.py.

**Cause:** The last server's time was continued on the monotonic clock, which stops during a suspend.

**Fix:** `TruckClock` adds the suspended time, from `CLOCK_BOOTTIME`, and ignores the time of a connection from before the
suspend.

**Cost:** None.

**Test:** `RemoteControlTest.QuotaIsResetAfterASuspendIntoTheNextMonth`.
