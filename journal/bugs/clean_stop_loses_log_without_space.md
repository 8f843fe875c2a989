# A clean stop loses a deleted log that is larger than the free space (open)

**Found by.** Independent test of the agent.

**How it showed.** On a spool of 10 MiB, the backup of a deleted log of 6 MB failed with `ENOSPC`. The agent logged that, and 5.9 MB were lost.

**Cause.** The descriptor holds the log's blocks until its copy is complete.

**Why it stays open.** [A hard link](killed_agent_loses_deleted_log.md) needs no space, but stops logrotate. Punching holes into the log
during the copy would free the blocks. That was not tried: it needs write permission, and would give zeros to any other program that
still reads the file.

**Test.** `tests/known_issues/agent/clean_stop_loses_log_without_space.py`.
