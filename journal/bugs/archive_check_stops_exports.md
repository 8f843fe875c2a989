# A failing archive check stopped exports after a plain restart

**Found by.** Independent test of [the fix for old hosts](old_hosts_deny_saved_files.md), which caused it.

**How it showed.** After a restart of all servers, nothing was exported or evicted if the disks were full, one truck had no quorum, or
one recent manifest was unreadable.

**Cause.** Exports waited for the pass over the recent manifests, which had to read each of them and commit every entry.

**Fix.** A member that has its history skips the entries that its disk includes, and those of trucks of which it is no replica. It
ignores a failed commit if its disk has the entry's completions and removal. After two consecutive failures of such a pass, exports,
evictions and the scrub continue beside it.

**Rejected.** Never pausing: when the archive returns, old hosts would export and purge by their stale index before reading it.

**Test.** `test_an_unreadable_manifest_stops_no_export_after_a_restart`, `RebuildTest.AMemberWithHistoryNeedsAQuorumOnlyForWhatItLacks`.
