# copytruncate without a copy leaves a partial version (open)

**Found by:** the developers (RT1)

**How it showed:** By reading: docs/agent.md#growing-files.

**Cause:** Bytes that are written and truncated between two polls exist only in the copy. A truncation and a regrowth beyond
the old size, with the same first KiB, leave no trace in the stat.

**Fix:** None is possible for the unread bytes: Linux gives a reader no way to delay a truncation by a writer that has the
file open, since a read lease needs a file without writers. No data of the spool is lost: a copy with any other name is
uploaded under that name, and the sent prefix stays readable with `--partial`. Sealing the prefix would claim a whole file.
An undetected truncation cannot complete wrongly, because a Seal needs a whole pass over a stable file; until then a partial
read may join two contents.

**Rejected:** The same holds for bytes that were written long before, but not sent during an outage. They are not destroyed: the
operator's configuration has moved them out of the spool.

- A hard link shares the truncation, and [stops logrotate](killed_agent_loses_deleted_log.md).
- A deleted log can be copied after the event, but a truncated one cannot. So each log would need a continuous copy during every
  outage, which doubles the writes and the space of plain use, and still misses the bytes since the last poll.
- A reflink avoids those writes, but ext4, F2FS and FAT have none.
- A fanotify permission event could delay the rotation. It needs `CAP_SYS_ADMIN`, and a paused agent would then block the logger.
- Searching for the copy would upload files from outside the spool.

**Cost:** None.

**Test:** `FollowTest.TruncationWithoutACopyBlocksNoLaterVersion` and
`AgentTest.RewrittenFileGetsANewIdEvenIfItGrewOrKeptItsTime` (both existed). The open case is
`tests/known_issues/agent/copytruncate_without_copy.py`.

An independent review found the argument under "Fix" sound.
