# An upgraded cluster that reboots before its first checkpoint refuses its own catalog

**Found by.** Independent test of restores and rebuilds.

**How it shows.** Five servers are upgraded from 0.2.1. The first catalog pass writes a root, but no checkpoint, since the archive fails. All hosts then reboot.
The two servers without a root report "a catalog without a checkpoint", and `list` and `get` exit with 75 until another server writes a checkpoint, by default
10 minutes later. The message advises to move the catalog away, which the other servers' indexes rely on.

**Cause.** `IndexRebuild::search_roots` calls `check_abandoned_upgrade` on every disk without a root, including that of a server which is no replica of any
cataloged truck. The time-keyed manifests remain until the first checkpoint.

**Test.** `test_upgraded_cluster_answers_after_a_reboot`.

**Fix.** A server that is no replica of any of those roots neither restores nor refuses them. Their replicas do, and a refusal there stops the cluster as before.
