# A member with a replaced disk accepted an outdated copy of the archive

**Found by** an independent test of archive moves.

**How it showed.** Its peers refused the new prefix. Through that member, `get` reported an intact file as lost, and `remove` exited with 0 and left the object in the old prefix.

**Cause.** `archive_monitor.cc` skipped the check for the newest manifest without a stored location, which a disk of 0.2.0 lacks too.

**Fix.** Such a disk checks an external target as well, an empty one after its catch-up. Since it usually has the right target, it refuses only if
both the manifest and the object of its newest export are missing, and no [accepted loss](complete_copy_refused_after_accepted_loss.md) covers them.

**Cost.** One scan of the local records at the first start after an upgrade or on an empty disk. Until it ends, `remove` through that server exits
with 75. An upgrade needs `cluster_id` if the archive has lost that manifest and that object, and no scrub has noticed.

**Limit.** The disk knows only its own trucks, so it accepts a copy that is outdated for others alone. Their replicas refuse it.

**Test.** `test_a_disk_without_a_stored_location_checks_the_copy`, whose cases with an outdated copy failed without the fix.
