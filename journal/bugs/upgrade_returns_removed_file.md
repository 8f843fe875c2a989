# An upgrade on a backup of 0.2.1 brings a removed file back

**Found by** an independent test of the upgrade.

**How it shows.** A backup of 0.2.1 is taken between a `send` and its export, for a name that an agent has also used. The file is then exported and removed. After a restore and the upgrade it is listed again, although the archive has the removal. Release 0.3.0 keeps it removed.

**Cause.** This is the cost that [the fix for resent files](same_second_removal_deletes_resent_file.md) accepts in `may_have_reused_ordinal`. The manual still promises that a restore brings back the removals in the archive, and names no exception.

**Why no rule separates the two.** In both histories the disk has a completion without a manifest, and the archive has a completion of the same attempt and its tombstone. Either they are one completion, which was removed, or the
file was sent again on the old disks. Release 0.2.1 records nothing else but dates in whole seconds, and the test of resent files makes those equal. One of the two answers must be wrong, and keeping the file is the one that `remove` can correct.

**Test.** `tests/test_upgrade_after_restore.py`, an expected failure.

**Open.**
