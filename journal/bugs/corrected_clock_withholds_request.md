# A corrected clock withheld a request

**Found by:** independent test of fleet control

**How it showed:** fleet/corrected_clock_withholds_request.py. After a server's clock had been 31 days ahead, a `pending`
request was never delivered.

**Cause:** The index of deliveries dropped expired requests for good. Beyond 37 days, a single server also deleted its only
copy.

**Fix:** The index keeps a request while the table has it, and decides each minute whether it is open. A single server hides
requests after 37 days, and deletes them only once its documents exceed 64 MiB.

**Cost:** Up to 64 MiB of memory and disk on a single server.

**Test:** `ARequestReturnsWhenAFastClockIsCorrected` in src/server/fleet/order_service_test.cc;
`test_request_outlives_a_clock_that_was_far_ahead` in tests/test_fleet_clocks.py.
