# A repeated `cluster remove` failed

**Found by** an independent test of the core: core/repeated_cluster_remove_fails.py. The second command exited with 3, although each procedure may be repeated.

**Cause.** The drain that precedes the deletion treated a name outside the map as an error.

**Fix.** `remove` says that the server is not in the map, and exits with 0.

**Cost.** A mistyped name also exits with 0.

**Test.** `test_removal_can_be_repeated`.
