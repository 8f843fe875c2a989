# A stalled truck blocks large exports at a `concurrency` of 2 or 3

**Found by** an independent test of the connectors.

**How it showed.** While one truck's requests of 13.5 MiB stalled, another's file of 50 MiB was not exported.

**Cause.** A truck could hold two thirds of the memory, and the last third of 2 or 2.625 parts is less than a part.

**Fix.** A truck also leaves one whole part, if two fit.

**Cost.** One truck holds at most 1 part instead of 1.33 at a `concurrency` of 2, and 1.625 instead of 1.75 at 3.

**Test.** `ExportTest.StalledWritesBelowThePartSizeLeaveAPartForAnotherTruck`.
