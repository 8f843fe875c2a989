# Concurrent configurations diverged

**Found by:** independent test of fleet control

**How it showed:** fleet/concurrent_configurations_diverge.py. The truck kept one configuration and the servers another, with
the status `applied`.

**Cause:** Two servers assigned one version. Servers broke the tie by hash, and the truck by arrival.

**Fix:** Of N servers, the one with rank R by name assigns only versions that are R modulo N. One server orders its own
writes, so there is no tie.

**Rejected and remaining:** Rewriting the winner of a tie with the next version could beat a later, confirmed write. A tie
remains possible with a 0.2.0 server, or between servers that disagree on the members at that moment.

**Cost:** A version is up to N - 1 ms ahead of the clock. No protocol change, so it also holds for 0.2.0 trucks.

**Test:** `ConcurrentConfigurationsHaveDifferentVersions` in src/server/fleet/order_service_test.cc.
