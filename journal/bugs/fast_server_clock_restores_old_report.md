# An old report and listing from a fast clock replaced later ones

**Found by:** independent test of operations

**How it showed:** A server 3,630 s ahead missed a truck's last report and listing. Half a minute later, all servers answered with
its older ones. With an offset of 600 s, the listing reverted at once.

**Cause:** Each server dated contacts, reports and listings by its own clock, and those dates order them. [Earlier fixes](fast_server_clock_restores_old_listing.md)
tried to recognize a wrong date afterwards.

**Fix:** A server measures its peers' clocks every 2 s, and dates by the median if its own differs by more than 1 s. A measurement
advances with the monotonic clock, so it outlasts that peer's outage and a step of the system clock.

**Second fix:** Code review showed that the truck can order most of the remaining cases. Each report and listing has a hash of its boot id, the same of the
previous boot in the agent's state, and the monotonic time. Dates decide only where those prove no order. A stored counter was rejected: after a restore of the
state, it would hide new reports on healthy servers. A report that arrives five minutes behind its boot's time, as after a snapshot, is ordered by its date.

**Rejected and remaining:** Storing the superseded date with each later report failed if the peers had never seen the older one.
Dates still decide across two reboots, or one with a lost state, and with trucks or servers of 0.2.0. Without a
majority of correct clocks, a wrong date is still stored: if two of three are wrong, or if the wrong server has measured only one
peer since its start. Servers of 0.2.0 report no time.

**No rule covers the remaining case.** A truck reports to server A alone, reboots without its state, and reports to B while A is down. With the
two reports in the other order and other clock errors, both servers store the same contents and dates. Any rule selects the same
report in both runs. Only a quorum write would order them, and it would discard every report while a truck reaches just one server.

**Cost:** One small query to each peer every 2 s. At a server with a wrong clock, the order is exact only to about 1 s. About 22 bytes in each report and listing.

**Third fix:** [Session numbers](../report-order.md) replace both. They need two replicas once for each connection, and discard nothing without them:
a report is then marked as unordered.

**Test:** `TruckRegistryTest` and tests/test_cluster_clock.py.
