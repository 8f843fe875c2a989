# A restarted single server exported nothing to a shared archive

**Found by** an independent test of the connectors, `connectors/shared_archive_stops_exports_after_restart.py`.

**Cause.** Every start needed the archive to have exactly one id.

**Fix.** A disk with an id and uploads keeps it without asking. See [single_server_takes_cluster_id](single_server_takes_cluster_id.md).

**Test.** `test_a_single_server_needs_its_own_id_in_a_clusters_archive`.
