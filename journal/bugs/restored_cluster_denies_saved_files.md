# A cluster on backups ignored the newer manifests

**Found by** the developers, and reproduced by an independent test, `recorded_server/restored_cluster_denies_saved_files.py`.

**How it showed.** It was ready, denied a saved file and listed a removed one.

**Cause.** See [restored_server_loses_new_upload](restored_server_loses_new_upload.md).

**Test.** `test_servers_on_backups_wait_for_the_archive`, with three servers.
