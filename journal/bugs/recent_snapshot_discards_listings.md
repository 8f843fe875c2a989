# The listings of a truck that returned to a recent snapshot were discarded

**Found by** an independent test of [the fix for delayed listings](delayed_listing_replaces_later_one.md), which caused it.

**How it showed.** Both clocks of a truck went back by 200 s. `list --on-truck` kept the old listing, and `--refresh` timed out.

**Cause.** Every listing that preceded the stored one by at most five minutes counted as delayed.

**Fix.** A listing carries the start of its session, and is not delayed if that follows the arrival of the stored one. A truck connects again after a snapshot.

**Failed attempt.** The truck's last handshake on any connection [admitted delayed listings](handshake_admits_delayed_listing.md).

**Test.** `test_listings_and_reports_continue_after_a_recent_snapshot` failed without the fix.
