# One truck's stalled requests stopped every export

**Found by** an independent test of the connectors, `connectors/stalled_truck_stops_all_exports.py`.

**How it showed.** Another truck's 10 kB file waited over 90 s.

**Cause.** Memory, slots and the quarantine were each one FIFO queue, which one truck could fill.

**Fix.** All use `FairQueue`: trucks take turns, and one that already uses capacity gets more only while it leaves half of its usage free.
The quarantine has 64 slots, at most 4 per truck. A truck with few waiting versions is admitted to a full queue.

**Rejected or failed.** A limit on each truck's waiting versions: a single large backlog would then advance only once per scan.

**Cost.** A truck alone gets two thirds of the slots and memory, by default four parts instead of seven. The quarantine starts a job every
150 ms instead of 100.

**What remains.** See [several stalled trucks](stalled_trucks_stop_all_exports.md).

**Test.** `ExportTest.StalledWritesDelayNoOtherTruck`.
