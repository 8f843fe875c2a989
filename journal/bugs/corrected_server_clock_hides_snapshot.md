# A corrected server clock hides the listings after a truck's snapshot

**Found by** an independent test of [the order by sessions](delayed_listing_replaces_later_one.md), which introduced it.

**How it showed.** A single server's clock, 20 s fast, is corrected, and a virtual truck returns to a snapshot within those 20 s. The listings of that session are discarded.

**Cause.** The stored arrival has the fast date, so the new session seems to have started before it.

**Fix.** [Session numbers](../report-order.md) order reports and listings, so neither a date nor a monotonic time of an earlier session decides.

**Test.** `test_corrected_server_clock_hides_no_listing_from_after_a_snapshot`.
