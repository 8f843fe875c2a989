# Abandoned downloads blocked the admin API

**Found by** an independent test of the limits.

**How it showed.** While the archive hung, connections that their clients had closed took all 256 slots, and `haul status` failed.

**Cause.** A responding connection noticed no close until its timeout of 60 s.

**Fix.** It polls for the close. [Options, numbers and costs](../response-memory.md).

**Test.** `AdminConnectionTest`, `AdminMemoryTest.AWaitingReadStartsOnlyIfItsClientRemains`, and the script of this name.
