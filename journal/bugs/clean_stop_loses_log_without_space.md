# A clean stop loses a deleted log that is larger than the free space

**Found by.** Independent test of the agent.

**How it showed.** On a spool of 10 MiB, the backup of a deleted log of 6 MB failed with `ENOSPC`. The agent logged that, and 5.9 MB were lost.

**Cause.** The descriptor holds the log's blocks until its copy is complete.

**Partial fix.** After `ENOSPC`, the stopping agent copies the log into memory, closes it, and writes the backup into the freed blocks.
That risks nothing, since the exit would have closed the log anyway. The original reproduction passes.

Code review then named two more fixes, for a log that another program keeps open or that exceeds the memory:

- The backup goes to `state_dir/deleted_logs`, if 64 MiB stay free there. The next start moves it into the spool. If that has no space
  yet, a later start does, and the log is saved under the backup's name.
- The descriptor stays in systemd's store, and after `systemctl restart` the upload [continues from it](restart_completes_open_deleted_log.md).
  A log that still has a writer after 2 s is no longer moved into memory, which gave up the descriptor and freed nothing.
  If a reader holds the blocks, the copy in memory goes to the store instead.

Without systemd, a start [reopens the log through `/proc`](restart_completes_open_deleted_log.md) while its writer has it open.

**Rejected.** [A hard link](killed_agent_loses_deleted_log.md) needs no space, but stops logrotate. Punching holes into the log during
the copy needs write permission, which the packaged agent may lack, and gives zeros to any other program that still reads the file.

**Not tried.** Writing only the uncommitted tail after `ENOSPC`, as a `.truncated` file, would help if most of the log is committed.
It must not take the space of another log's full backup, nor be uploaded if a descriptor later completes the log.

**Cost.** Such a stop takes up to half of the available memory.

**Why the rest stayed open in 0.2.** The bytes need a place that outlives the process. There is none if all of these hold:

- Neither the spool nor `state_dir` has space, as when they share a disk.
- The log's own blocks cannot be reused, since a program keeps it open or it exceeds half of the available memory.
- No descriptor lasts until the next start: the machine reboots, or systemd keeps none (it is absent, or older than 254 at a
  `systemctl stop`) and the writer has closed the log or cannot be reached through `/proc`.

A full stop also loses what it cannot copy within 20 s.

**Closed by [captures](../log-capture.md).** A deleted log has a capture wherever space permits. What remains is limit C, and it now has a gap record.

**Test:** `tests/test_agent_deleted_logs.py`.
