# A manifest that the scrub had replaced blocks a complete move

**Found by.** Independent test of [the fix for a move to another service](move_to_other_service_accepts_outdated_copy.md), which introduced it.

**How it showed.** An archive was restored from a backup, and the scrub repaired it. After a later move with an unreadable former target, one member refused the complete archive at every start.

**Cause.** That member required the last manifest that it had written. The restore had lost it, and another replica had written the replacement under a new key.

**Failed attempt.** Requiring the manifest only while one of the member's records references it (b1a732f) [accepted an outdated copy](remove_during_move_loses_file.md), and was undone.

**Fix.** [The location is a replicated register](../archive-location.md), and `haul archive verify` checks every record.

**Test.** `test_a_complete_copy_passes_after_the_archive_was_restored_from_a_backup`.
