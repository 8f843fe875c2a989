# A replica with a blocked disk grew without a bound

**Found by** an independent test of the limits.

**How it showed.** It grew by 13 kB for each file that the other two saved.

**Cause.** Only payloads were limited, and not the merges and writers that waited for the journal.

**Fix.** They are counted, and refused beyond a limit. [Options, numbers and costs](../response-memory.md).

**Test.** `NodeTest.BlockedReplicaRefusesChangesBeyondItsMemoryAndRepairsThemLater`, and the script of this name.
