# A kill and one damaged copy of the agent's state saved two files twice (open)

**Found by** `test_loses_and_duplicates_nothing_when_killed_repeatedly[journal.1]`, once, on a loaded machine. It then passed 48 of 48 runs.

**How it showed.** The test killed the agent and emptied `journal.1`. The next start logged "ignoring the damaged state", so `journal.0` had bytes but no intact
snapshot. Two of 300 files got a second version; none was lost.

**Cause.** Not confirmed. `StateJournal::write_snapshot()` overwrites one copy after the other in place, as in 0.2.1, and a kill can tear that write. The other copy is then the
only one, and the test destroys it.
