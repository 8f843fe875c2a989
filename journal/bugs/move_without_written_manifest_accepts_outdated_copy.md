# A rolling move with an upgrade or a replaced disk can accept an outdated copy of the archive (open)

**Found by.** Independent test of [the fix for a move to another service](move_to_other_service_accepts_outdated_copy.md). Release 0.2.0 accepts any copy.

**How it shows.** Servers move one by one during uploads. An unmoved member exports a file to the former target, and a moved member then exports later files.
Every server accepts the copy if they upgrade from 0.2.0 in the same restart, or if the former target is unreadable and the writer's disk was replaced.
`get` of the file exits 75. Deleting the former target deletes its only copy.

**Cause.** A disk of 0.2.0 stores neither the former location nor its last written manifest, and a refill does not restore that key.
Each member then requires only its highest recorded manifest, which is in the new target.
For the same reason, such a disk can accept a copy that lacks only exports from the second of its newest manifest: two writers' keys have no order
within a second. That failed `test_a_disk_without_a_stored_location_checks_the_copy` once, which now exports the missing file in a later second.

**Why it is open.** No fix was built. Requiring several recorded manifests would remain a sample, and each one that the archive has lost would stop
a correctly configured server at its upgrade, [as one did at a move](lost_written_manifest_blocks_complete_move.md). A sound check compares every record
with the new target, which is a full scrub before the claim.

**Workaround.** Finish an upgrade before a move, and stop all servers before the last copy.

**Test.** The expected failures of `test_a_rolling_move_refuses_an_outdated_copy_without_the_writers_metadata`. They race with the scrub, so they are not strict.

**Also shown by** `archive/move_with_upgrade_loses_file.py`, `archive/replaced_writer_lets_move_lose_file.py`.
