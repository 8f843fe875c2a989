# A paused server's old listing hides those after a truck's snapshot (open)

**Found by** an independent test of [the order by sessions](delayed_listing_replaces_later_one.md), which introduced it.

**How it shows.** A server pauses with a listing in flight, and the virtual truck returns to a snapshot meanwhile. All servers then keep the old listing and report, and `--refresh` exits with 75, until the truck connects again.

**Cause.** The old message arrives after the start of the new session, which is also the evidence for an ordinary delay.

**Why it stays open.** It needs two faults, and no fix was tried. Each earlier rule [failed under one](snapshot_rewinds_report_sequence.md), so this one was kept.

**Test.** `tests/known_issues/fleet/paused_server_hides_snapshot.py`.
