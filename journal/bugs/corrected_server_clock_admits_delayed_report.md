# A corrected server clock admits a delayed report (open)

**Found by** an independent test of [the order by sessions](delayed_listing_replaces_later_one.md), which introduced it.

**How it shows.** A single server's fast clock is corrected during a truck's session. A report that a link delays across a restart of the agent then shows an applied configuration as `pending`. Release 0.2.0 has this too.

**Cause.** The session's start keeps the fast date, so the delayed report is taken for a snapshot. Deriving the start from the session's monotonic age was not tried.

**Why it stays open.** It needs two faults, and no fix was tried. Each earlier rule [failed under one](snapshot_rewinds_report_sequence.md), so this one was kept.

**Test.** `tests/known_issues/fleet/corrected_server_clock_admits_delayed_report.py`.
