# The expiry of many versions of one name exhausted the memory

**Found by** an independent test of the limits.

**How it showed.** A rule that expired 1,200 versions took three servers to 2 or 3 GiB under a limit of 1 GiB.

**Cause.** Each purge listed the whole name, in batches of 1,000.

**Fix.** Reads by key, and shared listings. [Options, numbers and costs](../reads-of-one-name.md).

**Test.** `VersionReadTest`, and the script of this name.
