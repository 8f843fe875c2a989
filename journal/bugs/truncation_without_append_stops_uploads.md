# A log without O_APPEND was not uploaded after copytruncate

**Found by:** independent test of the agent

**How it showed:** With `logger > engine.log` and `copytruncate` with its copy outside the spool, only the first of 4 generations was
uploaded. No fault is needed, and 0.2.0 has the bug too. With the copy in the spool, nothing was missing.

**Cause:** The writer keeps its offset, so the log regains its size with a hole before the next poll. The agent took the first truncation
for a write below the sent length, and waited for a close. Later truncations changed neither the size nor the head, which had only zeros.

**Fix:** An inspection also detects a truncation by its zeros: the head, and the KiB before an offset at which the log had a nonzero byte.
The record keeps that offset, so a start notices it too. A backup of unsent bytes starts after the hole, which would use up its budget.

**Rejected:** Ending the wait when the head has only zeros finds the first truncation alone. `SEEK_DATA` shows no hole on FAT or within a block.

**Cost:** Each version includes its hole, as logrotate's copy does: the agent hashes it, and servers store it. `FileRecord` has one more field.

**Test:** `SparseLogTest` in `src/truck/agent/io/copytruncate_test.cc` and `UnsentBackupsTest.BackupOmitsTheHoleOfAnEarlierTruncation`,
which fail without the fix, except for the case with copies in the spool.
