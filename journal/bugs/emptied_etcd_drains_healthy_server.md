# A healthy server was drained after etcd's keys were deleted

**Found by** an independent test of the connectors: connectors/emptied_etcd_drains_healthy_server.py. After `etcdctl del --prefix`, the last server that had not restarted was replaced.

**Cause.** A lease outlives the deletion of its key, and a server took each renewal as proof that its keys existed.

**Fix.** Each round reads the server's own two keys, and writes one that is missing or different. This replaces two special cases for restored snapshots.

**Cost.** One more etcd request per server and second.

**Test.** `test_running_servers_restore_their_deleted_keys`.
