# Old hosts deny newer files while the archive is down (open)

**Found by.** Review of [the fix for old hosts](old_hosts_deny_saved_files.md), and `rebuild OLD_HOSTS=true` in `models/checks.txt`.

**How it showed.** A cluster returns to hosts that were not rebooted while its archive is down. After 5 s, `get` exits 3 for a file that
the other hosts exported, until the archive answers.

**Cause.** Only the archive knows that other hosts have run. The same holds for
[replacement servers that first ran without it](cluster_without_export_hides_archive.md).

**Why it stays open.** Disks, memory and peers equal those of a plain restart during an outage, so a server must treat both alike.
Waiting would stop all uploads after each such restart, for the length of the outage.

**Test.** `tests/known_issues/connectors/old_hosts_deny_files_during_archive_outage.py`.
