# Replacements without `[export]` form a new cluster (open with a static map)

**Found by** [an earlier test](start_without_export_hides_archive.md), and shown by an independent one. Three servers export a file, lose all disks, and start with the same map but without `[export]`. `get` exits with 3.

**Fix with etcd.** In their turns at supervision, servers keep the key `archive`: the cluster id while they have an export target, and empty once the disks with history have all been started without one. A server with
an empty disk and no target does not take the map while that key has the map's id, and its status names both steps: add `[export]`, or delete the key. A field in the map was rejected, since release 0.3.0 refuses unknown keys there.
It costs three reads of etcd a second for the whole cluster, and a new server without `[export]` can no longer be added to an exporting cluster. It does not cover an etcd that was lost with the disks.

**With a static map, no input tells this from a first start.** The manual installs a cluster by starting empty servers with a map, and `[export]` is optional. That cluster must become ready and answer 3 for an unknown name. One run made
such a first start and then the faulty one, and compared what the first server could read before each: its configuration, map, credentials, `data_dir` and `state_dir` (modes, devices and contents), its mounts, and
`/dev/shm`. Only two things differed: the mount of the archive, which no setting names, and the earlier processes' objects in `/dev/shm`. The peers are as empty, and no truck has connected before the `get`. Any rule
therefore gives both starts the same answer, and one of the two is wrong.

| Option | Result |
|---|---|
| Refuse while `/dev/shm` has another store's object | A replaced or rebooted host has none, and any other server on the host leaves one. It would only pass the script |
| Record the archive beside the map or the credentials | They are read-only, and a new host gets them from the operator |
| Refuse once an agent shows an epoch that the cluster never granted | Comes after the wrong answers, and also stops trucks that move to a new cluster on purpose |
| Require an explicit initialization | Sound, but every installation that follows the manual, and every script that starts a cluster, would stop |

The same holds for [new servers that outnumber the old ones](enlarged_map_splits_cluster.md) in a static map with a `cluster_id`: the manual sets that id in order to start a new cluster without some members.

**Test.** `test_empty_disks_without_export_deny_no_archived_file` for etcd. The reproduction of this name has a static map, and is an expected failure.
