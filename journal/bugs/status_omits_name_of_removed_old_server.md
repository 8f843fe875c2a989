# The status gives only the id of a removed server of 0.2.0

**Found by** an independent test of [the wait for such a server](stopped_old_release_blocks_handoff.md).

**How it shows.** While a removed server of 0.2.0 still runs, `haul status` says that the handoff waits for a hexadecimal id.

**Cause.** Only the map has the servers' names. No fix was tried.

**Fix.** [Servers upgrade together](../upgrade-together.md), so no server of 0.2.0 is a peer.

**Test.** `tests/test_upgrade.py` checks the refusal.
