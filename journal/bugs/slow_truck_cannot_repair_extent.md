# A slow truck could not replace a damaged extent

**Found by** an independent test of the core, `core/slow_truck_cannot_repair_extent.py`: at 320 kbit/s, sending a damaged file of 1 MiB again
exited with 75 each time.

**Cause.** An extent is replaced as a whole. The entry server counted only commits as progress, and reopened the upload after 20 s, which
discarded the collected bytes.

**Fix.** A damaged replica reports the bytes that it collects, and the entry server counts them as progress.

**Cost.** More status messages during such a repair. The truck still sees no commit, so one extent must arrive within its own timeout of
61 s: 1 MiB needs 140 kbit/s, or a longer timeout.

**Test.** `SlowLinkTest.ASlowTruckRepairsADamagedExtent`.
