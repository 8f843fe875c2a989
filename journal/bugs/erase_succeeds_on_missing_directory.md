# `erase`, `remove` and `list` ignored a known loss

**Found by** an independent test of the operator tools: operations/erase_succeeds_on_missing_directory.py. On a server that knew its directory to be missing, `remove` exited with 3, and `erase` and `list` with 0. After the restore the file was readable.

**Cause.** Only the query for one version checked for lost data.

**Fix.** `list` is unavailable, and so is `remove` of an unknown version. `erase` removes what the server has, names it, and exits with 75.

**Cost.** Such a server lists nothing until its directory is restored or its marker removed.

**Test.** `test_no_command_calls_a_file_absent_until_the_loss_is_accepted[1]`. The script waits for a successful `list` in its set-up, so this test replaces it.
