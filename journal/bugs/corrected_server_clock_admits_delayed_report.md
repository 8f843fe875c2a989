# A corrected server clock admits a delayed report

**Found by** an independent test of [the order by sessions](delayed_listing_replaces_later_one.md), which introduced it.

**How it showed.** A single server's fast clock is corrected during a truck's session. A report that a link delays across a restart of the agent then shows an applied configuration as `pending`. Release 0.2.0 has this too.

**Cause.** The session's start keeps the fast date, so the delayed report is taken for a snapshot. Deriving the start from the session's monotonic age was not tried.

**Fix.** [Session numbers](../report-order.md) order reports and listings, so neither a date nor a monotonic time of an earlier session decides.

**Test.** `test_corrected_server_clock_admits_no_delayed_report`.
