# A rolling move with an upgrade or a replaced disk can accept an outdated copy of the archive

**Found by.** Independent test of [the fix for a move to another service](move_to_other_service_accepts_outdated_copy.md). Release 0.2.0 accepts any copy.

**How it showed.** Servers move one by one during uploads. An unmoved member exports a file to the former target, and a moved member then exports later files.
Every server accepts the copy if they upgrade from 0.2.0 in the same restart, or if the former target is unreadable and the writer's disk was replaced.
`get` of the file exits 75. Deleting the former target deletes its only copy.

**Cause.** A disk of 0.2.0 stores neither the former location nor its last written manifest, and a refill does not restore that key.
Each member then requires only its highest recorded manifest, which is in the new target.
For the same reason, such a disk can accept a copy that lacks only exports from the second of its newest manifest: two writers' keys have no order
within a second. That failed `test_a_disk_without_a_stored_location_checks_the_copy` once, which now exports the missing file in a later second.

**Fix.** [The location is a replicated register](../archive-location.md), and `haul archive verify` checks every record.

**Test.** `test_verify_finds_an_omission_after_a_disk_was_replaced` and `test_an_upgrade_verifies_the_stored_location_and_does_not_move_it`.

**Also shown by** `archive/move_with_upgrade_loses_file.py`, `archive/replaced_writer_lets_move_lose_file.py`.
