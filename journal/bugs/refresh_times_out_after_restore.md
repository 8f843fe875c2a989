# After a restore, a refresh of an unchanged spool times out

**Found by** code review of [the fix for stale listings](refresh_returns_stale_listing_after_restore.md).

**How it showed.** A restore lost a refresh that was dated 30 minutes ahead, and its listing. The running agent then answered no refresh.

**Cause.** Servers learn the lost version from a listing, which the agent sends only when it starts or its spool changes. That ends the stall, as does the lost order's date.

**First rejected.** Sending every order whose version differs, as for requests: agents of 0.2.0 ignore a lower one, and servers with
different versions would make a metered truck send its listing at each reconnection.

**Fix.** An agent that accepts stamps is also sent a lower order, and answers each such version once in a run. Its listing names the higher version,
which satisfies the refresh and raises the next. Agents of 0.2.1 behave as before.

**Test.** `test_refresh_outranks_a_postdated_order_without_its_listing`, `SpoolListerTest`.
