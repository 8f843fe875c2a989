# A member refused a target whose loss its peers had accepted

**Found by.** Independent test of [the fix for a rolling move](rolling_move_accepts_outdated_copy.md).

**How it showed.** Two of three servers accepted an empty target with `cluster_id`. The third refused it at every start, and `remove` through it exited 75.

**Cause.** [The marker of an accepted loss](complete_copy_refused_after_accepted_loss.md) waived the recorded manifest, but not the former target's newest one.

**Fix.** It waives both. A later manifest in the former target is still required.

**Cost.** One listing if the target lacks that manifest.

**Test.** `test_a_member_accepts_a_target_whose_loss_its_peers_have_accepted`, which failed without the fix.
