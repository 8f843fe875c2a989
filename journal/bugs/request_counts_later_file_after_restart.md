# After a restart, a request covered a later file

**Found by:** independent test of fleet control

**How it showed:** fleet/request_counts_later_file_after_restart.py.

**Cause:** A file counted as new only if the run time agreed, which omits the time for which the agent was stopped.

**Fix:** A request stores the later of the system time and the server's time at its arrival. A file that was created after
that is new, whatever the run time says.

**Rejected and remaining:** While the truck's clock is slow, a file from the downtime that is dated before the server's time
of the arrival cannot be told from an older one, and is covered.

**Cost:** One appended field.

**Test:** `RequestTableTest.FileThatIsCreatedWhileTheAgentIsStoppedIsNotCovered`, `SlowClockAtTheArrivalExcludesNoFile`.
