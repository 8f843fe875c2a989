# Resumed upload leaves a hold

**Found by** an independent test of holds and retention. A camera's clock is ahead, and the upload of its recording is interrupted. `hold add` with the true time counts the partial version, and `remove` is refused. The
upload resumes when the recording's date is no longer ahead. The hold is still listed, but `remove` then deletes that version (H1).

**Cause.** `set_proven_bounds()` in `src/server/catalog/catalog.cc` compares the date with the last append, and later with the first completion. Both advance, and no record keeps the evidence that the clock was ahead.

**Test.** `test_postdated_recording_stays_held_after_its_upload_is_resumed` in `tests/test_hold_on_interrupted_upload.py`.

**Fix.** A replica compares the declared date with its own when an attempt opens, and stores the result as `is_start_estimated`, which merges only upwards. Deriving it in `merge_states` was rejected, since a state would
then differ from its merge with itself.

**Cost.** A file that is over a minute ahead at its Open matches more holds for good. A prefix that release 0.3.0 stored has no such evidence.
