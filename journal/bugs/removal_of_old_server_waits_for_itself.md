# The removal of a server of 0.2.0 can wait for itself

**Found by** an independent test of [the wait for such a server](old_release_disables_removal_check.md), which introduced it.

**How it shows.** Two copies of a file are damaged, and a member runs 0.2.0. `cluster remove` of that member waits for the handoff, which waits until the member has left the map.

**Cause.** A drained server counts as a peer that ignores former holders, since it may answer queries.

**Why it stayed open in 0.2.1.** Without the wait, the removal of the last intact copy succeeds. Upgrading the server, sending or removing the file, or `--lost` for a dead holder ends it.
The status and the manual now offer the removal only for a server that is already drained.

**Fix.** [Servers upgrade together](../upgrade-together.md), so no server of 0.2.0 is a peer.

**Test.** `tests/test_upgrade.py` checks the refusal.
