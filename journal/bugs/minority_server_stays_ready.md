# A server that refused every upload and query was ready

**Found by** an independent test of [the confirmation of revocations](revoked_truck_saves_on_two_cut_off_replicas.md). Three of seven servers were partitioned from the rest. They refused `send` and `get`, but `haul_ready` was 1.

**Cause.** A server became unready when more than two thirds of its peers were down, but it refuses requests when more than half of the servers are.

**Fix.** It is also unready while more than half of the servers that are neither drained nor lost do not answer.

**Rejected.** Treating it as failed would also end its lease and reports in etcd, which the handoff of `remove --lost` needs.

**Cost.** None.

**Test.** `MinorityHealthTest.ServerIsReadyOnlyWhileItReachesHalfOfTheServers`.
