# Concurrent downloads exceeded the memory limit

**Found by** an independent test of the limits.

**How it showed.** 60 `get` commands took a server to 1.5 GiB under a limit of 256 MiB.

**Cause.** Blocks and pages had no share of the limit.

**Fix.** Each takes a lease. [Options, numbers and costs](../response-memory.md).

**Test.** `AdminMemoryTest`, `ContentStreamTest`, and the script of this name.
