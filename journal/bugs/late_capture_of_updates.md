# An update in the middle of a large log is captured late

**Open. Found by** an independent test, as a regression of [the captures](../capture-overwrites-and-space.md); logs up to 8 MiB are fixed for plain writes.

**How it shows.** A write replaces bytes outside the first and last 4 KiB, and the log is truncated before the agent has compared that range. The version
then has the earlier bytes, and a gap record. A rename or deletion loses nothing while the agent runs, since the closed log is compared whole.

**Cause.** No notification has the offset of a write, so the agent compares the capture with the log: 8 MiB per 500 ms once it suspects an update, and
256 KiB while each modification has also appended bytes. A write through a mapping that leaves the modification time starts no comparison.
A write amid more than 4 MiB of written zeros is likewise found at 4 MiB per 500 ms.

**Test.** `test_update_of_a_large_log_survives_a_truncation` is an expected failure.
