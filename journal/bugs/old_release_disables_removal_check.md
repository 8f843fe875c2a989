# A server of release 0.2.0 disabled the check before a removal

**Found by** an independent test of [that check](removal_accepts_holder_of_damaged_copies.md) (`cluster/old_release_disables_removal_check.py`).

**How it showed.** Both remaining copies of a file were damaged, and the map had a drained and stopped server of 0.2.0. `cluster remove` of the holder of the last
intact copy exited with 0, and `get` with 1.

**Cause.** That release cannot store former holders, so the handoff skipped the bytes without recording one.

**Fix.** The handoff waits instead, as it does for an only copy. `haul status` of the receiver names the file and the old server.

**Cost.** With such a file, a handoff waits until no server has 0.2.0, or the file is sent again or removed.

**Test.** `DamagedRemainingCopiesTest.HandoffWaitsWhileAPeerIgnoresFormerHolders` fails without the fix.
The script now stops at its drain, which waits.
