# A delayed listing replaced a later one (open)

**Found by** an independent test of operations.

**How it showed.** A server was paused while a listing was in flight, and the truck sent a later one to another. After the pause, all replicas showed the earlier one. 0.2.0 does so too.

**Cause.** Sequences were compared when a listing was read or copied, but one that arrived always replaced the stored one.

**Fix.** A listing that precedes the stored one by at most five minutes is discarded, unless [the truck has connected since](recent_snapshot_discards_listings.md).

**Remaining.** An older one is still stored, since it equals the listing of [a truck that has returned to a snapshot](snapshot_rewinds_report_sequence.md). Discarding it would stop that truck's listings.

**Cost.** Each save first reads the stored listing.

**Test.** `test_delayed_listing_does_not_replace_a_later_one` failed without the fix. Its case with a delay of 600 s is an expected failure.
