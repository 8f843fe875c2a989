# A second upgrade applied the records of a trial that was rolled back

**Found by** an independent test of the operations, `operations/second_upgrade_revives_rolled_back_records.py`.

**Cause.** A disk from release 0.1 adopted the trial's id, whose attempts and tombstones outrank every migrated one.

**Fix.** A disk with uploads and no id cannot tell whether it is a backup or has continued after a rollback. If the archive has a matching
id, it waits for `export.cluster_id`: the archived one for a backup, and a new one after a rollback. The script requires readiness without
that, so it now stops with exit code 2.

**Cost.** That setting, in both cases.

**Test.** `test_a_repeated_upgrade_does_not_adopt_the_id_of_the_trial`.
`test_second_upgrade_with_a_new_cluster_id_keeps_the_files_saved_after_the_rollback` replaces the script: it has the trial's tombstone, and
compares both files that 0.1.1 saved after the rollback.
