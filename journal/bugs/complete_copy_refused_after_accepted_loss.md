# A complete copy of the archive was refused after an accepted loss

**Found by.** Independent test of [the check of archive copies](incomplete_archive_copy_is_accepted.md), which introduced it.

**How it showed.** `cluster_id` had accepted the loss of an archive, and the replacement was moved before any further export. The server refused
the complete copy because it "lacks the manifest" of the lost archive, and `list` exited 75.

**Cause.** Nothing recorded the acceptance, and the local records still named the lost manifests.

**Fix.** A server that accepts a loss writes the sequence of its newest manifest below `.haul/accepted-losses/`. A target with such a marker
need not have the recorded manifests up to it. Copies inherit the marker, and replaced disks find it.

**Rejected.** Waiving a manifest that the former target lacks too: a former target that was emptied after the copy would waive all of them.

**Cost.** One scan of the local records and one object for each server that accepts a loss.

**Test.** `test_a_complete_copy_is_accepted_after_an_accepted_loss`, which failed without the fix, and
`test_an_empty_disk_accepts_the_archive_after_an_accepted_loss`.
