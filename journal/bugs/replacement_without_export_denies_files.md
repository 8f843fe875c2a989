# Open: replacements without `[export]` form a new cluster

**Found by** [an earlier test](start_without_export_hides_archive.md), and shown by an independent one. Three servers export a file, lose all disks, and start with the same map but without `[export]`. `get` exits with 3.

**No input tells this from a first start.** The manual installs a cluster by starting empty servers with a map, and `[export]` is optional. That cluster must become ready and answer 3 for an unknown name. One run made
such a first start and then the faulty one, and compared what the first server could read before each: its configuration, map, credentials, `data_dir` and `state_dir` (modes, devices and contents), its mounts, and
`/dev/shm`. Only two things differed: the mount of the archive, which no setting names, and the earlier processes' objects in `/dev/shm`. The peers are as empty, and no truck has connected before the `get`. Any rule
therefore gives both starts the same answer, and one of the two is wrong.

| Option | Result |
|---|---|
| Refuse while `/dev/shm` has another store's object | A replaced or rebooted host has none, and any other server on the host leaves one. It would only pass the script |
| Record the archive beside the map or the credentials | They are read-only, and a new host gets them from the operator |
| Record it in etcd | Covers clusters with etcd, not a static map as here. Not built |
| Refuse once an agent shows an epoch that the cluster never granted | Comes after the wrong answers, and also stops trucks that move to a new cluster on purpose |
| Require an explicit initialization | Sound, but every installation that follows the manual, and every script that starts a cluster, would stop |

**Test.** The reproduction of this name is an expected failure.
