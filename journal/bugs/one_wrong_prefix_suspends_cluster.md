# One server with an outdated prefix suspended the cluster

**Found by.** Independent test of [the fix for a wrong prefix](wrong_prefix_hides_archive_from_cluster.md), which caused it.

**How it showed.** One of three servers restarted with the `prefix` of an earlier trial on the same hosts. All three became unready,
`get` exited 75, and the warning advised emptying all data directories.

**Cause.** Every start compared the cluster id with the archive, and one member's conflict suspends all members.

**Fix.** A member skips the comparison if it has a complete upload and has used an archive before.

**Test.** `test_one_server_with_an_outdated_prefix_does_not_suspend_the_cluster`.
