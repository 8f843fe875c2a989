# A removal during a rolling move let every server accept an outdated copy

**Found by.** Independent test of [an attempt to end a false refusal](lost_written_manifest_blocks_complete_move.md), which introduced it (`archive/remove_during_move_loses_file.py`).

**How it showed.** Four servers moved one by one from S3 to a directory. An unmoved one exported a file, and then removed another of which it was no replica.
Every server accepted the copy without that file, so deleting the bucket would have lost it.

**Cause.** The removal's manifest became that member's last written one. No local record referenced it, so the member required nothing of the former target.

**Fix.** The attempt is undone: the last written manifest is always required.

**Cost.** The false refusal is back. It loses nothing.

**Test.** `test_a_member_requires_its_manifest_of_a_version_that_it_does_not_store` fails without the fix.
