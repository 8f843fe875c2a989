# A request counts another file for a lost one

**Found by** an independent test of the fleet.

**How it showed.** `request --wait` said "3 of 3" after a recorder had deleted one match and moved in another clip.

**Cause.** A request kept counts.

**Fix.** It stores its matches. See [the design](../waiter-identities.md).

**Test.** `WaiterTest.RequestCountsNoLaterFileForALostOne`, and `tests/reproductions/fleet/request_counts_other_file_for_lost_one.py`.
