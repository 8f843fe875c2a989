# Each damaged copy on a single server delays a name's logs by 15 s (open)

**Found by** `haul stress agent --seed 710876` at 45c69a5e: "the trucks have not finished their uploads", 120 s after the last fault. With a longer timeout the spool drains after 213 s, and the audit passes, so nothing is lost.

**Trace.** The only server has about 60 unreadable sectors, and the agent has many rotated logs of one name, which it seals in order. For each log whose stored prefix is unreadable, 15.3 s pass between its Open and
the next one, which resumes at a lower offset and completes within 0.4 s.

**Cause.** Not established. The Seal's read-back finds the damage, and the writer then probably waits for a timeout, although a single server has no source for a repair.

**Test.** None.
