# A merged map made a destroyed server a member again

**Found by** the cluster simulation, in 9 of 50,000 seeds. After a restored etcd, the merge of two branches listed a destroyed server as a member while another was lost. No command ended that, and uploads stopped.

**Cause.** The longer branch decides the members, and it may not know of a drain. The remedy, an addition that declares the server lost, was refused while the merge's handoff waited for that server.

**Fix.** 3e376c8 had allowed that addition, but nothing tested the whole state. The new test passes without a further change. A repeated addition with `--replace-lost` did still fail: [replace_lost_is_ignored](replace_lost_is_ignored.md).

**Cost.** None.

**Test.** `HandoffTest.OperatorReplacesADestroyedServerThatALongBranchBringsBack`.
