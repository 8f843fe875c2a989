# A manifest that the scrub had replaced blocked a complete move

**Found by.** Independent test of [the fix for a move to another service](move_to_other_service_accepts_outdated_copy.md), which introduced it.

**How it showed.** An archive was restored from a backup, and the scrub repaired it. After a later move with an unreadable former target, one member refused the complete archive at every start.

**Cause.** That member required the last manifest that it had written. The restore had lost it, and another replica had written the replacement under a new key.

**Fix.** The manifest is required only while one of the member's records references it.

**Cost.** The member checks only its highest recorded manifest if that version has a later manifest, or if it is no replica of the version, as after a `remove` through it.

**Test.** `test_a_manifest_that_the_scrub_has_replaced_does_not_block_a_move`, which failed without the fix.
