# `erase` reported a stream as erased that had kept its bytes

**Found by** an independent test of the fences (`core/erase_reports_surviving_stream.py`): once in about 700 streams that wrote during an `erase --before`.

**How it showed.** `erase` printed "erased" and counted the size. The stream then completed, and `get` returned all of it.

**Cause.** The removal looked for a new attempt only in the read after its fence. One that opened between that read and the tombstone kept the bytes, rightly,
but the removal still succeeded.

**Fix.** A removal that has fenced reads the version once more at its end. If it is live, the answer is the same as when the earlier read shows the attempt, and `erase` omits it.
What is deleted has not changed, so `models/fence.m` has not either.

**Cost.** One more quorum read for each incomplete version that `erase` removes by age. A version that its truck has already started again from offset 0 is omitted too.
By the code, an Open that has reached only the replica outside that read's quorum can still go unnoticed.

**Test.** `ErasureTest.RemovalFailsIfAnAttemptAfterTheFenceHasKeptTheBytes` fails in 9 of its 100 timings without the fix.
