# `erase` can omit a stream that it has erased

**Found by** an independent test of [the read at the end of a removal](erase_reports_surviving_stream.md), which introduced it (`core/erase_omits_erased_stream.py`).

**How it shows.** An idle `send -` writes during `erase --before`. Its bytes are deleted, rightly, and the sender fails, but `erase` neither lists nor counts the version:
7 of 630 such streams with S3, and none of 360 without an archive.

**Cause.** A fenced sender that opens again after the tombstone starts an empty attempt. The last read takes any live version for one that has kept its bytes.

**Why 0.2.1 kept it.** The old bug was worse: 9 of 650 such streams were reported as erased and remained. Omitting a version only if its old bytes survive was not tried;
that read returns the state, which does not prove them.

**Fix.** The [acknowledgements of the tombstone](../removal.md) decide between "erased" and "failed", and the last read is gone.

**Test.** `ErasureTest.RemovalBesideALaterAttemptErasesTheBytesOrFails`.
