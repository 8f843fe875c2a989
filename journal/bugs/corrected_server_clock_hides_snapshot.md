# A corrected server clock hides the listings after a truck's snapshot (open)

**Found by** an independent test of [the order by sessions](delayed_listing_replaces_later_one.md), which introduced it.

**How it shows.** A single server's clock, 20 s fast, is corrected, and a virtual truck returns to a snapshot within those 20 s. The listings of that session are discarded.

**Cause.** The stored arrival has the fast date, so the new session seems to have started before it.

**Why it stays open.** It needs two faults, and no fix was tried. Each earlier rule [failed under one](snapshot_rewinds_report_sequence.md), so this one was kept.

**Test.** `tests/known_issues/fleet/corrected_server_clock_hides_snapshot.py`.
