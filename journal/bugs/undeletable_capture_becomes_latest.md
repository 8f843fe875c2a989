# An undeletable capture became the latest version

**Found by:** an independent test of the journal's known issues

**How it showed:** After a restart, `get` returned a rotated generation instead of its successor.

**Cause:** The record of a retained log moves to the log's path, so no record knew a capture that could be neither unlinked nor written. It got a new one, above its successor.

**Fix:** The retained record keeps `capture_id`, by which a start recognizes it. If the removal fails, the capture also gets a superseded record of its own, since the log's record may end first. A start that cannot load a capture likewise supersedes and keeps its record, and `drain` reports it; before, that record was erased.

**Cost:** One optional field in the state.

**Test:** `FollowTest.CaptureThatOneRunCannotLoadStaysBehindItsSuccessor`, and the reproduction `undeletable_capture_becomes_latest.py`.
