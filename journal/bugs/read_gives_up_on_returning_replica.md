# A read of a lost object gave up on a replica that was running

**Found by** the audit `lost-objects`, seed 1, once it destroyed a server again. 0.2 s after a zone's isolation had ended, `get` of a lost object exited with 75 instead of 1, because a replica gave "no answer". The unexplained failure of
`altered-prefixes` with seed 94 had the same message.

**Cause.** After the archive's answer, a read did not wait for any replica that had been silent for 400 ms. A link stays silent until its next ping is answered.

**Fix.** If the archive has lost the object, a query waits for the silent replicas until its timeout. One of them may have the last copy.

**Cost.** While a replica is down, `get` of a lost object takes 5 s to fail.

**Test.** `LostObjectReadTest.WaitsForAReplicaThatWasSilent`.
