# A full replica stopped an erasure by age

**Found by** an independent test of the core, `core/full_replica_stops_erasure_by_age.py`:
each `erase --older-than` exited with 75 before it reached the file that would free the disk.

**Cause.** A fence needs every replica, and a full one refused it for a version without a copy. This was a regression.

**Fix.** Such fences may use all but 8% of the reserve. An erasure still stops after 16 consecutive failures, also if a server needs an upgrade.
[The related bug](full_cluster_refuses_removal_after_restart.md) has the detail, the cost and the remaining limits.

**Test.** `FullClusterTest.FencesAndTombstonesWithoutACopyLeaveTheReserveForARemoval`.
