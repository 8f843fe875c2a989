# A log that was moved out of the spool stayed partial after a restart

**Found by.** Code review of the backups of deleted logs.

**How it showed.** A followed log with unsent bytes was moved out of the spool, as by logrotate's `olddir`, or to an ignored path.
A running agent finished it. After SIGTERM or SIGKILL, its upload stayed partial for good.

**Cause.** `LogBackups` copied only files without a link, but no scan finds a moved log either.

**Partial fix.** A closed log that a scan would not find gets a [backup](killed_agent_loses_deleted_log.md), which also survives its
compression. The record keeps the descriptor's path from `/proc`, read every second and at a stop. If there is no backup, the next start
finds the log in that directory by its inode and birth time, and follows it on.

**Fix for the packaged service.** Linux gives the path `/` for a file that has left the bind mount through which it was opened, and the
service has its spool on such a mount. A moved log without a backup now leaves its descriptor in systemd's store, as a deleted one does. That
needs no birth time, but does not survive a reboot. So a start that misses a moved log also searches the spool's file system for its
inode, breadth first from the spool, for up to 3 s.

**Fix for an unobserved move.** logrotate may run at a boot before the agent, or just before a kill. A start therefore looks for each log
that has left its path in the 500 nearest directories, since it was more probably compressed. It resumes the log only if that has a
rotated name, no scan would find it, and it is neither in quarantine nor in `saved_dir`.

**Failed attempt.** Copying every moved log [completed open logs early](backup_of_moved_log_passes_for_the_log.md).

**Cost.** A closed moved log takes twice its space until it is saved. If it returns to the spool while the agent is stopped, it is
saved twice. The agent reads directories outside its spool at a start, and a moved log that has vanished delays one start by 3 s.

**Why the rest stayed open in 0.2.** After a reboot, only an inode number and a birth time identify the log. Without birth times that number
may belong to another file, and the agent cannot search a directory that it may not read. In both cases, or beyond the search, a log without a
backup stays partial, as in 0.2.0, and intact on the truck.

**Closed by [captures](../log-capture.md).** The capture completes the version. Later bytes beyond the agent's reach are limit B, with a gap record.

**Test:** `tests/test_agent_deleted_logs.py`.
