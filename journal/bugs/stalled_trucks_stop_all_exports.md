# Several stalled trucks stopped all exports

**Found by** an independent test of the recorded issues.

**How it showed.** Six trucks whose writes stalled, or one with `concurrency = 1`, delayed another truck's 10 kB by over 40 s.

**Cause.** Their parts filled the export memory until their requests had timed out twice.

**Fix.** While a truck without memory waits, a write to S3 that has moved no byte for 5 s fails as a timeout. After its retries, its memory goes to the next truck. The script's file
is exported after 8.3 s, and with `--single` after 10.0 s.

**Rejected.** Preempting every write would stop an archive that answers all of them after more than 5 s, so half of the memory is protected. If only one part fits, the lease after three
preempted ones in a row is. A reserve for small files helps only those. Streaming bodies from the disk would change every target.

**Cost.** Such a slow archive may get only half of its former rate, and repeated bodies. A part that is preempted four times restarts its multipart upload.

**What remains.** With memory for one part, a stalled write is sometimes protected, and then delays the others until its timeouts. Writes to a directory and reads are not preempted.

**Slots.** Three stalled trucks could also hold all `concurrency` slots for multipart uploads, while each had memory and none was preempted. If no part and no export of a class ends for 10 s
while a truck has no slot, the running exports now give up their slots and continue, up to 64 of them. Preempting for a slot was rejected, since it misses requests without a body. More slots
from the start would let a backlog's files share the uplink, and all end later. Tests: `StalledMultipartUploadsGiveUpTheirSlots` and `SlowMultipartUploadsKeepTheirSlots`.

**Test.** `ExportTest.StalledWritesThatFillTheMemoryArePreempted` and `AnArchiveThatAnswersEveryWriteSlowlyGetsEveryFile`, and the script of this name.
`HoldsNoMorePartsThanTheBudget` now counts the parts in transit at one time, since preempted ones are sent again, and bounds those repetitions by one for each 5 s.
`SendsNoStalledPartAgainUnlessAnotherTruckWaits` allows none.
