# A failed `send` changes a saved file's modification time

**Found by** a check of recorded histories.

**How it showed.** `list` had the time of the failed attempt, and after a rebuild the earlier one again.

**Cause.** A state had only the time of its latest attempt, and no manifest records an unfinished attempt of a saved file.

**Fix.** While a later attempt is unfinished, a merge keeps the completion's time in `saved_modification_time_ns`. Listings, events and objects use
it.

**Cost.** An appended field. Release 0.2.0 drops it, so no write-back waits for it, and such a server still answers with the later time.

**Tests.** `UploadStateTest.OnlyACompletionChangesTheModificationTimeOfASavedFile`. The rule X8 of `tests/fault_record` now compares this field too.
