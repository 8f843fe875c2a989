# A cluster that returned to its old hosts denied newer files

**Found by.** Independent test of the archive fixes, by reading; then reproduced.

**How it showed.** After a move to new hosts and back, without a reboot of the old ones, `get` exited 3 for a file that was
exported in between.

**Cause.** A cluster read the newer manifests only without [evidence of a plain
restart](previous_data_directory_denies_saved_files.md), and the old hosts still had theirs.

**Fix.** A member starts with `needs_archive_check`, and tells its peers. If all replicas of a partition have it, they read the recent
manifests before they answer, as a single server does. They stop waiting after 5 s without progress, and finish the pass when the
archive returns. A rolling restart reads nothing. A 0.2.0 peer sends no such flag, and counts as checked.

A member that never exports would have read every manifest since its previous pass. It now advances its last manifest key every 10 s
while its peers export.

**Rejected.** A pass at every start of every member: a pass suspends the whole cluster, so rolling restarts would break C3.
The first version started 60 s before the last key, as after a backup. A restart after 10,000 exports then took 8.7 s.

**Cost.** After a restart of all replicas of a partition, the cluster reads its last seconds of manifests before it answers, or waits
5 s for an archive that is down. Their exports wait for the pass, [unless it fails](archive_check_stops_exports.md). One field in `SourceStanding`.
If nothing was exported since an upgrade from 0.2.0, a member may read all manifests once: 2.1 to 2.8 s for 20,000 files.

**What remains.** [The same return during an outage of the archive](old_hosts_return_stale_versions.md).

**Test.** `test_a_return_to_hosts_that_were_not_rebooted_reads_the_newer_manifests`,
`test_a_restarted_cluster_accepts_uploads_while_the_archive_is_down`, `RebuildTest.AMemberThatExportsNothingSkipsOldManifests`, `models/rebuild.m`.
