# A return to an earlier copy of the data directories passed for a restart

**Found by** an independent test of the connectors, `connectors/previous_data_directory_denies_saved_files.py`.

**Cause.** `RestoreDetector` named its record by the path, so the old path's record still matched.

**Fix.** It is named by the store's id.

**What remains.** [A return to earlier hosts](old_hosts_deny_saved_files.md) that were not rebooted was fixed later.

**Test.** `test_a_return_to_the_previous_data_directory_counts_as_a_restore`.
