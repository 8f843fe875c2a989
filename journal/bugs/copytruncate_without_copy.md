# copytruncate without a copy loses unsent bytes

**Found by:** the developers (RT1)

**How it showed:** A log gained bytes during an outage. logrotate copied it to an `olddir` outside the spool and truncated it, and
those bytes never reached a server.

**Cause:** After the truncation, they exist only in the copy. A deleted log can be copied after the event, but a truncated one cannot.

**Partial fix:** `UnsentBackups` copies the uncommitted bytes of a lagging log into the state directory, as an independent review
proposed. When the agent retires a truncated record that no copy has continued, and the log no longer has those bytes, they become a
file of the spool. The backup outlives the process, since logrotate often runs at a boot, before the agent.

**Rejected:**

- Completing the log's upload from the backup. It may lack the last second, so that would claim a whole file. A Seal also needs the
  committed prefix, so each short outage would copy all of a large log.
- Backups without a write budget. Most logs rotate by renaming, and a followed recording on a slow link would be written twice for ever.
- Backups in memory. They would not outlast the ignition, and a memory limit would kill the agent.
- A hard link shares the truncation, and [stops logrotate](killed_agent_loses_deleted_log.md). ext4, F2FS and FAT have no reflinks.
- A fanotify permission event could delay the rotation. It needs `CAP_SYS_ADMIN`, and a paused agent would then block the logger.
- Searching for the copy would upload files from outside the spool.

**Why the rest stayed open in 0.2:** No fix is possible for bytes that the agent had no chance to read: Linux gives a reader no way to delay a
truncation by a writer that has the file open, since a read lease needs a file without writers. An independent review found that argument
sound. Bytes also lack a backup in the first 4 s of an outage, without free space, and beyond the write budget; those limits protect plain use.
An undetected truncation cannot complete wrongly, because a Seal needs a whole pass over a stable file; until then a partial
read may join two contents.

**Cost:** During outages, unsent log bytes are written once more, without syncs: at most 128 MiB for each start, and 16 KiB/s.

**Closed by [captures](../log-capture.md).** The capture has every byte that the agent could read. What remains are limits A to C, with a gap record.

**Test:** `tests/test_agent_truncated_logs.py` and `src/truck/agent/io/copytruncate_test.cc`.
