# A prefix from release 0.1.0 was returned unverified

**Found by** the developers.

**Cause.** That release recorded no checksum of an evicted prefix, and any new tag was accepted.

**Fix.** The first check or read hashes the object and commits the hash, which every later read and check compares.

**Cost.** One read of each such object.

**What remains.** An alteration before that first read cannot be detected, since nothing records the original bytes. A resumed upload still
compares the truck's hash.

**Test.** `ObjectReadTest.RecordsTheHashOfAPrefixWithoutAChecksumList`.
