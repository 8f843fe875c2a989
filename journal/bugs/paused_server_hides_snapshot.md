# A paused server's old listing hides those after a truck's snapshot

**Found by** an independent test of [the order by sessions](delayed_listing_replaces_later_one.md), which introduced it.

**How it showed.** A server pauses with a listing in flight, and the virtual truck returns to a snapshot meanwhile. All servers then keep the old listing and report, and `--refresh` exits with 75, until the truck connects again.

**Cause.** The old message arrives after the start of the new session, which is also the evidence for an ordinary delay.

**Fix.** [Session numbers](../report-order.md) order reports and listings, so neither a date nor a monotonic time of an earlier session decides.

**Test.** `test_paused_server_hides_no_listing_from_after_a_snapshot`.
