# A server on a backup denied saved files

**Found by** the developers, and reproduced by an independent test, `recorded_server/restored_server_denies_saved_files.py`.

**How it showed.** Until S3 returned, `get` exited 3 and `list` showed a removed file.

**Cause.** See [restored_server_loses_new_upload](restored_server_loses_new_upload.md).

**Test.** `test_servers_on_backups_wait_for_the_archive`, with one server.
