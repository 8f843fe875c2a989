# An upgrade on a backup of 0.2.1 brings a removed file back

**Found by** an independent test of the upgrade.

**How it shows.** A backup of 0.2.1 is taken between a `send` and its export, for a name that an agent has also used. The file is then exported and removed. After a restore and the upgrade it is listed again, although the archive has the removal. Release 0.3.0 keeps it removed.

**Cause.** This is the cost that [the fix for resent files](same_second_removal_deletes_resent_file.md) accepts in `may_have_reused_ordinal`. The manual still promises that a restore brings back the removals in the archive, and names no exception.

**Test.** `tests/test_upgrade_after_restore.py`.

**Open.**
