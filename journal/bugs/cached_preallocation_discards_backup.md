# A truncation without a visible hole discarded the backup

**Found by:** independent test of the agent

**How it showed:** A writer updated a header and called `posix_fallocate(0, size)`, while `tail -F` read the log. `copytruncate` with its copy
outside the spool lost the whole generation of 240 kB, although it had a backup. A regression of a59a53a1.

**Cause:** To ignore [the zeros that a database writes](zeros_publish_needless_backup.md), the agent required `SEEK_HOLE` to find a hole.
`fallocate` turns the hole into unwritten extents, which ext4 reports as data once a reader has cached their pages.

**Fix:** That part of a59a53a1 is reverted: zeros count as a truncation with or without a hole.

**Cost:** A followed database that zeroes its last pages uploads an outdated copy of itself each time.

**Test:** `UnsentBackupsTest.LargeLogPublishesItsBackupForZerosWithOrWithoutAHole`, which fails without the fix.
