# A delayed listing replaced a later one

**Found by** an independent test of operations.

**How it showed.** A server was paused while a listing was in flight, and the truck sent a later one to another. After the pause, all replicas showed the earlier one. 0.2.0 does so too.

**Cause.** Sequences were compared when a listing was read or copied, but one that arrived always replaced the stored one.

**Fix.** The server adds the start of the session and the arrival to each sequence. A listing whose sequence is behind the stored one is discarded, unless its session started after the stored one had arrived.
A truck sends nothing before the handshake, so only [a return to a snapshot](snapshot_rewinds_report_sequence.md) causes that.

**Failed attempt.** A limit of five minutes separated delays from snapshots. It admitted longer delays, and discarded the [listings](recent_snapshot_discards_listings.md) and [reports](recent_snapshot_discards_reports.md) of a recent snapshot.

**Cost.** Each save first reads the stored listing. A stored report or listing has two more dates.

**Test.** Both cases of `test_delayed_listing_does_not_replace_a_later_one` failed without the fix.
