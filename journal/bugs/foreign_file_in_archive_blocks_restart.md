# A foreign file beside the manifests blocks a restart

**Found by** an independent test of the connectors.

**How it shows.** A directory archive has a file such as `.nfs000000000012d68700000001` or `Thumbs.db` below `.haul/index/`. `archive
verify` exits with 0, but after the next restart of a single server, or a rebuild, `list`, `get` and `send` exit with 75 until an operator
deletes it. The status calls it a damaged manifest whose deletion may lose uploads.

**Cause.** `src/server/exporter/manifest/manifest_restore.cc:100` counts every listed key that does not decode as damaged, even if no
manifest can have that name, and `index_rebuild.cc:214` then waits.

**Test.** `test_foreign_file_beside_the_manifests_does_not_block_a_restart` in `tests/test_archive_foreign_files.py`.

**Fix.** A listing of manifests skips every key that does not end with a SHA-256, as those of all formats do.
