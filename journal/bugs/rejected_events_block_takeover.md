# One truck's rejected events stopped every takeover

**Found by** an independent test of the limits.

**How it showed.** With 105,000 rejected events of one truck and a dead server, other trucks' events were never posted.

**Cause.** That truck held all 100,000 delay timers, and work without a timer was never due.

**Fix.** A truck with under 256 timers gets one even when the table is full, up to twice its size. A truck's further versions share one timer.

**Rejected.** A delay from the record's age makes all three replicas act at once after an outage. So would one shared timer for every busy truck.

**Cost.** Beyond its share, a truck's new work may run on several replicas at once.

**Test.** `WorkQueueTest.OneTrucksTimersDelayNoTakeoverForEver`, and the script of this name.
