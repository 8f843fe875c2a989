# copytruncate without a copy leaves a partial version

**Found by:** the developers (RT1)

**How it showed:** By reading: docs/agent.md#growing-files.

**Cause:** Bytes that are written and truncated between two polls exist only in the copy. A truncation and a regrowth beyond
the old size, with the same first KiB, leave no trace in the stat.

**Fix:** None is possible for the unread bytes: Linux gives a reader no way to delay a truncation by a writer that has the
file open, since a read lease needs a file without writers. No data of the spool is lost: a copy with any other name is
uploaded under that name, and the sent prefix stays readable with `--partial`. Sealing the prefix would claim a whole file.
An undetected truncation cannot complete wrongly, because a Seal needs a whole pass over a stable file; until then a partial
read may join two contents.

**Cost:** None.

**Test:** `FollowTest.TruncationWithoutACopyBlocksNoLaterVersion` and
`AgentTest.RewrittenFileGetsANewIdEvenIfItGrewOrKeptItsTime` (both existed).

An independent review found this argument sound.
