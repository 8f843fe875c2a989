# min_free_space skipped the oldest logs

**Found by:** an independent test of the agent

**How it showed:** On a spool without room for captures, newer expendable logs were deleted, older ones stayed, and the target was missed.

**Cause:** A generation with uncaptured bytes is read every 200 ms, in case space has returned. Each such read cleared `is_verified` and `is_closed`, which only a poll tests. A finished log thus counted as finished for 200 ms after each poll.

**Fix:** `LogReader::update_content()` keeps both through a read between polls, unless the source has another version or a write event.

**Rejected:** Trying the removal again after the inspection in `Transfer::update()`. With stable evidence the next second does it, and a refused removal would use up its eight attempts at once.

**Cost:** None.

**Test:** `SpaceTest.OldestLogsWithoutACaptureAreDeletedFirst`, and the reproduction `min_free_space_skips_oldest_logs.py`.
