# A newer backup passed for a restart after an older one had been restored

**Found by** an independent test of the restore, `recorded_server/second_restore_denies_saved_files.py`.

**Cause.** `RestoreDetector` compared change sequence numbers of two histories, and the newer backup's was higher.

**Fix.** Each start without evidence stores a new random history id, which must match too.

**Cost.** One metadata value.

**Test.** `test_a_newer_backup_after_an_older_one_counts_as_a_restore`.
