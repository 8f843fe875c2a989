# The scrub exceeded `scrub_rate` after every ETag had changed

**Found by** an independent test of the connectors, `connectors/scrub_ignores_rate_after_bucket_copy.py`.

**Cause.** A check in S3 was charged no bytes, although a changed ETag makes it read the object.

**Fix.** Such a read is charged when it ends, and one that is known to be needed when it starts.

**Cost.** None.

**Test.** `ObjectReadTest.TheScrubKeepsItsRateWhenEveryTagHasChanged`.
