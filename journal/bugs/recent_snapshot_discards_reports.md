# The reports of a truck that returned to a recent snapshot were discarded

**Found by** an independent test of [the fix for its listings](recent_snapshot_discards_listings.md). 0.2.0 does not have it.

**How it showed.** Both clocks of a truck went back by 200 s. A configuration stayed `pending`, and `request --wait` still waited although its file was saved.

**Cause.** Every report that preceded the stored one by at most five minutes counted as delayed.

**Fix.** The limit is gone. Reports use [the listings' rule](delayed_listing_replaces_later_one.md): a sequence is rewound if its session started after the stored one had arrived.

**Cost.** The rule compares the servers' dates. See [what remains](snapshot_rewinds_report_sequence.md).

**Test.** `test_listings_and_reports_continue_after_a_recent_snapshot` failed without the fix.
