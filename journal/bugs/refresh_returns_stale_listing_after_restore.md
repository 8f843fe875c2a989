# After a restore, a refresh returned a stale listing

**Found by** an independent test of [the fix for configurations after a restore](restored_server_cannot_configure_truck.md).

**How it showed.** A restore lost a refresh that was dated a day ahead. `list --on-truck --refresh` then exited with 0 and omitted a file that was 15 s old. 0.2.0 does so too.

**Cause.** The new order's version does not exceed the truck's `order_version`, so the truck ignores it, and the client accepts the old listing.

**Fix.** An order's version also exceeds the `order_version` of the truck's latest listing, up to ten years ahead. A listing that is already stored therefore cannot satisfy the client.

**Second fix (K60).** If the servers have [lost that listing too](refresh_times_out_after_restore.md), one that was in transit satisfied the refresh. A listing with a higher version than the order's now makes the client order once more. A nonce would need a new agent.

**Cost.** A refresh reads the listing once more, which takes 2 s while a replica does not answer. Concurrent refreshes of one truck may take a second round.

**Test.** `test_refresh_outranks_a_postdated_order` and `test_refresh_accepts_no_listing_that_answers_a_lost_order` each failed without its fix.
