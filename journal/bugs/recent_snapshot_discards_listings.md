# The listings of a truck that returned to a recent snapshot were discarded

**Found by** an independent test of [the fix for delayed listings](delayed_listing_replaces_later_one.md), which caused it.

**How it showed.** Both clocks of a truck went back by 200 s. `list --on-truck` kept the old listing, and `--refresh` timed out.

**Cause.** Every listing that preceded the stored one by at most five minutes counted as delayed.

**Fix.** A listing carries the time of the truck's last handshake, and is not delayed if that follows the arrival of the stored one. A truck connects again after a snapshot.

**Cost.** A delayed listing is stored, as in 0.2.0, if its server reads it only after it has learnt of such a handshake.

**Test.** `test_listings_continue_after_a_recent_snapshot` failed without the fix.
