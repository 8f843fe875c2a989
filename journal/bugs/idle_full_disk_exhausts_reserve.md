# Periodic writes exhausted the reserve of an idle full disk

**Found by** code review, after [a related bug](removals_without_copy_exhaust_reserve.md). In a simulated cluster with full disks, `remove`
failed after 45 idle minutes.

**Cause.** A replica saves its cursors every 10 s if they changed, and each save raises its change sequence, which changes its peers' cursors.
Each save took a journal record from the reserve, as did the positions of the two scrubs.

**Fix.** These three are not saved while the disk has no space for a new reserve.

**Cost.** After a restart, a full server repeats more of its catch-up and its scrubs.

**Test.** `FullClusterTest.CursorsAndScrubPositionsLeaveTheReserveForARemoval`, which has no archive.
