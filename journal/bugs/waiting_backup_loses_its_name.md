# A deleted log was completed without its backup, which was saved under another name

**Found by.** `test_open_deleted_log_survives_a_clean_stop_without_space_for_a_copy[state_dir]`, in 3 of 24 runs on a loaded machine.

**How it showed.** `engine.log` was saved with 8,126,468 of its 16,000,004 bytes, and 5 s later `engine.log.0-12-0.deleted` with all.

**Cause.** A backup could continue its generation only from the spool. The test's writer races with the capture. If the capture had
8 MB when the disk filled, the next start had 15.4 MB free for a backup of 16 MB. The generation found no source and ended with its
captured bytes. The removal of its capture then made space for the backup, which had no generation left. Any other file that fills
the spool had the same effect.

**Fix.** Before a generation ends, its search for [copies outside the spool](../copies-outside-the-spool.md) visits the log's backups in
`state_dir`, and it uploads from one that extends its bytes. A shared `flock` keeps the retry from moving that backup, which is deleted
once the capture durably has all its bytes or, in a full spool, once the generation is saved. The search now also runs for a complete
generation with uncaptured bytes.

**First attempt.** It deleted the backup only after the save. The `state_dir_at_second_start` case then failed, since it expects a backup
to leave `state_dir` as soon as the spool has space.

**Rejected, without a prototype.**

- Emptying the capture to make space does not help when other files fill the spool.
- Letting the generation wait for the backup deadlocks when its own capture takes the space.

**What remains.** A kill between the removals of the capture and the backup saves the log again, under the backup's name. A generation
that had no byte yet has nothing to compare, so its backup has that name too. The same holds if the retry moves a backup between the
first scan's listing of its directory and the search.

**Tests.** `test_backup_continues_its_log_while_the_capture_leaves_no_space` and
`test_backup_continues_its_complete_uncaptured_log_in_a_full_spool`.
