# A request succeeds with a later recording

**Found by** an independent test of the fleet.

**How it showed.** A recorder overwrote a requested file in place, and `request --wait` said "1 of 1".

**Cause.** The birth time of the inode dated its new content.

**Fix.** A match that changes after it has settled is lost. See [the design](../waiter-identities.md).

**Test.** `WaiterTest.RequestCountsAnOverwrittenFileAsLostAlsoAfterARestart`, and `tests/reproductions/fleet/request_saves_overwritten_recording.py`.
