# A rebuild loses a file that was sent again to old hosts (open)

**Found by.** Review of [the fix for the archive check](old_hosts_lose_file_sent_again.md).

**How it shows.** Servers return to hosts that were not rebooted while their archive is down, and save a file that the other hosts had
removed. After a later rebuild of the index from the archive, `get` exits 3. Release 0.2.0 does the same.

**Cause.** Both uploads have one ordinal, and the archive keeps the tombstone of the first. Every required pass that reads its manifest
merges it: on empty disks, with `rebuild_index`, or after a reboot of all replicas.

**Why it stays open.** [The servers cannot know that the ordinal was used](old_hosts_return_stale_versions.md). Raising it afterwards
could order the file above a later version of its name. Deciding by completion times in a rebuild could undo a removal that ran
concurrently with a completion. Neither was implemented.

**Test.** `tests/known_issues/connectors/rebuild_loses_file_sent_again_to_old_hosts.py`.
