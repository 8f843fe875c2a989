# A clock step before the start uploads a part of a temporary file

**Found by** a check of the recorded bugs on the real programs.

**How it showed.** `get clip.mp4` returned 50,000 of 150,000 bytes; the rest was saved as `clip.mp4.part`.

**Cause.** The idle hour was counted from the file's date.

**Fix.** It counts only observed time: run time, and the time between runs if servers have told both ends. That deletes the use of the change time. Cost: an abandoned file waits for an hour from its discovery. Three unit tests had shortened the hour by a clock offset before the start, which is this trigger; two now wait in virtual time. An independent check found that the third, and two other tests of clock steps, no longer tested a step; they now use a `deadline`, with their original timing.

**Test.** `AgentTest.TemporaryFileIsUploadedAnHourAfterItsDiscoveryWhateverItsDate`, `StateStoreTest.IdleTimeCountsOnlyTheDowntimeThatServersHaveConfirmed`, and `tests/reproductions/recorded/clock_step_before_start_splits_recording.py`.
