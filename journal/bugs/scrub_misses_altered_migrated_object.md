# The scrub compared only the size of an object from release 0.1

**Found by** the developers, and reproduced by an independent test, `recorded_server/scrub_misses_altered_migrated_object.py`.

**Fix.** It reads an object without a recorded ETag, at `scrub_rate`, and records the ETag. One in cold storage is still compared by size.

**Cost.** The first pass downloads every such object, and takes that much longer.

**Test.** `ObjectReadTest.TheScrubReadsAnObjectWithoutARecordedTag`.
