# An outage silenced a truck with an exhausted quota

**Found by:** independent test of fleet control

**How it showed:** fleet/outage_silences_exhausted_truck.py.

**Cause:** The allowance of 32 KiB was renewed only after a successful report, and unanswered SYNs had used it up.

**Fix:** It is also renewed after six hours of run time.

**Cost:** None.

**Test:** `RemoteControlTest.ExhaustedLinkConnectsAgainAfterAnOutageHasUsedItsAllowance`.
