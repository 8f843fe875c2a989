# A cluster that returns to its old hosts denies newer files (open)

**Found by.** Independent test of the archive fixes, by reading; then reproduced.

**How it showed.** After a move to new hosts and back, without a reboot of the old ones, `get` exits 3 for a file that was
exported in between.

**Cause.** A cluster reads the newer manifests only without [evidence of a plain
restart](previous_data_directory_denies_saved_files.md), and the old hosts still have theirs.

**Why it stays open.** Reading the manifests at every start of every member was not tried.

**Test.** `tests/known_issues/connectors/old_hosts_deny_saved_files.py`.
