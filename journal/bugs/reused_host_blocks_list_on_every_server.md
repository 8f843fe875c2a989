# A host with another installation's marker blocked `list` on every server

**Found by** an independent test of the core: core/reused_host_blocks_list_on_every_server.py. A replacement host had run as a single server. After its peers had refilled its emptied directory, `list` and `get` of an
unknown name exited with 75 on every server.

**Cause.** A marker with another cluster id always counted as lost data. [An earlier fix](deleted_directories_give_not_found.md) applied that server's flag to every entry server.

**Fix.** Another id counts as a loss only if the server is single, the same members created both ids, some partition had no source with history, or a member reported a loss at the end of the catch-up. Otherwise the marker is
replaced once the catch-up has ended. History on the peers alone would be too weak: when a cluster is created again after the loss of every disk, the first server to catch up looks like a source with history.

**Cost.** A crash before the marker's write [at first left the false loss](killed_reused_host_blocks_listing.md). A real loss of every disk can go unreported if the members have
changed since the old id was created, and the servers that catch up first have lost their markers too.

**Test.** `test_peers_refill_a_host_that_was_a_single_server`.
