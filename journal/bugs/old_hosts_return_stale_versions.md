# Old hosts return stale versions while the archive is down (open)

**Found by.** Review of [the fix for absent files](old_hosts_deny_files_during_archive_outage.md).

**How it shows.** Servers return to hosts that were not rebooted while their archive is down. Until it answers, `get` returns a version
that the other hosts have replaced or removed, and a new upload may be ordered below theirs.

**Cause.** Only the archive knows that other hosts have run. Likewise, [replacement servers that first ran without
it](cluster_without_export_hides_archive.md), and get `[export]` by a rolling restart during its outage, answer "absent".

**Why it stays open.** Disks, memory and peers equal those of a plain restart during an outage, so a server must treat both alike.
Waiting would stop all uploads and reads after each such restart, for the length of the outage.

**Test.** `tests/known_issues/connectors/old_hosts_return_stale_versions.py`, `rebuild OLD_HOSTS=true` in `models/checks.txt`.
