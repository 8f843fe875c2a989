# Old hosts return stale versions while the archive is down

**Found by.** Review of [the fix for absent files](old_hosts_deny_files_during_archive_outage.md).

**How it shows.** Servers return to hosts that were not rebooted while their archive is down. Until it answers, `get` returned a version
that the other hosts had replaced or removed. A `send` of a name that an agent has used may stay ordered below their versions.

**Cause.** Only the archive knows that other hosts have run.

**Partial fixes.** [Every other `send` outranks their versions](rebuild_loses_file_sent_again_to_old_hosts.md). Replacements that get
`[export]` by a rolling restart [no longer answer "absent"](upload_under_wrong_prefix_hides_archive.md).

**Fix for `get`.** While a replica's archive check is pending, `get` returns only an attempt that a truck has opened since a replica's start.
Replicas remember the last 50,000 and mark them in `ListReply`, so no clock decides. `models/rebuild.m` was checked first. An earlier form of
this fix had been removed for its cost, which was the wrong trade.

**Cost.** After a plain restart of a single server, or of all replicas, during an outage of the archive, `get` of an earlier file exits 75 even
if it is on the disk. Uploads continue. An unreadable manifest has that effect only if it is later than the replicas' last keys; it may then be
the one that replaces the file.

**Fix for `send`.** It stayed open in 0.2.1, since outranking an unknown agent needs a higher epoch, and refusing the `send` stops it during
every such outage. 0.3 accepts that cost: while the archive check is pending, a replica grants no ordinal for a name and no epoch to an agent
without state. See [manifest streams](../manifest-streams.md).

**Test.** `test_old_hosts_return_no_replaced_version_while_the_archive_is_down`, `test_an_upload_to_old_hosts_outranks_those_of_the_other_hosts`,
`SendToOldHostsOutranksTheVersionOfAnAgentOnOtherHosts`, and `UNCHECKED_REFUSES_QUERIES` and `UNCHECKED_REFUSES_GRANTS` in `models/rebuild.m`.
