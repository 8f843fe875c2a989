# Any new connection of a truck admitted its delayed listing

**Found by** an independent test of [the fix for recent snapshots](recent_snapshot_discards_listings.md), which caused it.

**How it showed.** A link held a listing, and a later one was stored. The truck ran `haul send`, and the old listing then replaced the later one.

**Cause.** The server took the truck's last handshake on any connection as evidence of a snapshot.

**Fix.** Only the start of [the session that delivered the listing](delayed_listing_replaces_later_one.md) counts.

**Test.** `test_new_connection_admits_no_delayed_listing` failed without the fix.
