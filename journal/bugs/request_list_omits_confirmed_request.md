# `fleet requests` omitted a confirmed request

**Found by:** recorded by the developers, and reproduced by an independent test

**How it showed:** recorded_server/request_list_omits_confirmed_request.py. Just after a partition, the list of all trucks
lacked a request.

**Cause:** To save traffic, its majority read covered only an unused key.

**Fix:** It reads every request from a majority. A read now asks for the peer's 256 bucket digests first, and then fetches
only the buckets that differ, in batches.

**Cost:** A second round trip when tables differ. A 0.2.0 peer sends no digests, so it is sent the keys of all buckets.

**Test:** `TheListOfAllRequestsHasThoseThatTheServerMissed` in src/server/fleet/order_service_test.cc.
