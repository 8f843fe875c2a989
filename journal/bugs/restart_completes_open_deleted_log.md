# A restart completes a deleted log that is still being written

**Found by.** Code review.

**How it showed.** A program kept writing a deleted log across a restart of the agent. The version was complete with the bytes from
before the restart, and the later ones were lost.

**Cause.** The next process uploaded the [backup](killed_agent_loses_deleted_log.md), which never has a writer.

**Fix for the packaged service.** A clean stop leaves the descriptor of such a log in systemd's store, as a kill does. The next process
resumes the upload from it, if the record is incomplete and has the same name and inode. It also continues the existing backup.
`FileDescriptorStorePreserve` extends that to `systemctl stop`. It needs systemd 254, and was not tested with such a version.

**Fix without systemd.** A start that finds the hidden backup of an incomplete record looks for the log's inode and birth time in
`/proc/PID/fd`, and resumes the upload from a descriptor that it opens there.

**Why the rest stayed open in 0.2.** If no descriptor of the agent survives and the writer closes the log before the next start, the kernel
frees the later lines. `/proc` also needs the writer's user or `CAP_SYS_PTRACE`, which would let the agent read every process. Leaving such an upload
partial would affect every deleted log after a shutdown, where the backup is all that exists. A log without a stored record is not resumed either.

**Not tried.** Leaving the upload partial only if the log had a writer at the stop and the boot id is unchanged. That needs new state, restores
no line, and also affects logs whose writer added nothing.

**Cost.** systemd before 254 logs a warning about the unknown key. From 254 on, such a log keeps its blocks while the service is stopped.

**Closed by [captures](../log-capture.md).** This is limit B, and the version now has a gap record.

**Test:** `tests/test_agent_deleted_logs.py`.
