# A log's version includes the copy of another log (open)

**Found by:** an independent test of the journal's known issues

**How it shows:** A followed log has only its header, and is deleted during a stop. A script copies another program's log of that name and header, from a directory that the agent
does not search, to `old/engine.log.1` beside the spool. The followed log's version gets its lines.

**Cause:** Linux records no origin of a copy; see [the argument](../copies-outside-the-spool.md#a-log-that-the-agent-cannot-see).

**Options, none built:**

| Option | Why not |
|---|---|
| Take copies only from an `olddir` of `/etc/logrotate.d` | It ends this bug, and loses the lines of every private configuration and script, which the manual supports. Six reproductions of lost lines use such a directory. It needs a setting that names the directories, and an upgrade step |
| Demand a file at the log's name, as evidence of a rotation | It passes the reproduction, but not a log that its program recreates, and loses lines with `nocreate` |
| Search the whole file system for a log of that name | A container's log stays invisible, and any unrelated `engine.log` would stop every recovery |

**Test:** The reproduction `log_includes_copy_of_other_log.py`, which is expected to fail.
