# The last report of a removed replica blocked a removal

**Found by** an independent test of [the check before a removal](removal_accepts_holder_of_skipped_prefix.md), which introduced it. No release has it.

**How it showed.** A replica died while it lacked the bytes of a skipped copy, and was removed. All three replicas later had those bytes, but `cluster remove`
of their former holder exited with 75 and named the dead server.

**Cause.** The check read every report in etcd, and a report outlives its server by `replacement_timeout`.

**Fix.** It ignores the reports of drained and removed servers. That of a leaving server counts until its handoff ends, when its receivers have reported.

**Cost.** None.

**Test.** `LastCopyOfTailTest.LastReportOfAReplacedReplicaDoesNotBlockTheRemoval`, seen to fail without the fix.
