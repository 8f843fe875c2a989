# min_free_space deleted 20 times too many small files

**Found by:** independent test of the agent

**How it showed:** agent/min_free_space_deletes_too_much.py: 1,000 files of 200 bytes were deleted where 50 suffice.

**Cause:** Each removal counted with the size of its file, but frees whole blocks.

**Fix:** A job measures the allocated blocks of the oldest candidates, and each counts with the larger of its size and its
blocks. The candidates are checked again after the job. An estimate that is too high, as for a sparse or hard-linked file,
only leaves work for the next second.

**Rejected and remaining:** Blocks in `FileStat` would change without a change of the content. Rounding up to the block size
misses preallocated blocks.

**Cost:** One `open` and `fstat` per deleted file.

**Test:** `SpaceTest.SmallFilesCountWithTheirBlocks`.
