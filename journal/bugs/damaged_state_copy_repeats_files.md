# A kill and one damaged copy of the agent's state saved two files twice

**Found by** `test_loses_and_duplicates_nothing_when_killed_repeatedly[journal.1]`, once, on a loaded machine. It then passed 48 of 48 runs. 0.2.1 has the same code.

**How it showed.** The test killed the agent and emptied `journal.1`. The next start logged "ignoring the damaged state", so `journal.0` had bytes but no intact
snapshot. Two of 300 files got a second version; none was lost.

**Cause.** `StateJournal::write_snapshot()` overwrites one copy after the other in place, and Linux ends a `write()` between two pages when the process is killed. The other
copy was then the only one. A unit test that tears each write in turn reproduces the state; the original run could not be replayed.

**Fix.** The snapshot is first written to `journal.2`, which is deleted once both copies have it. It is not synced, so it adds no sync, and normally never reaches the card.
On a full disk it is skipped.

| Option | Why not |
|---|---|
| Write a new file and rename it | It fails on a full disk, where the state must stay writable |
| Rotate among three preallocated files | The third holds an old state, which is worse than none if it is ever loaded |

A power loss followed by damage to the synced copy can still lose recent updates, since only one copy is synced for each.

**Test.** `StateJournalTest.SurvivesTheLossOfOneFileAfterKillsDuringSnapshots`.
