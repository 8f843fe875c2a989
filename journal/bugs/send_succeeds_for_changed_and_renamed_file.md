# send succeeded for a file that changed and was then renamed

**Found by.** Independent test of the client fixes (`clients/send_succeeds_for_changed_and_renamed_file.py`).

**How it showed.** A log was extended and rotated during `send`, which exited 0 with the earlier content.

**Cause.** The [last check](send_succeeds_for_changed_file.md) took a missing path for an unchanged file.

**Fix.** A missing path fails that check, with exit code 1.

**Cost.** Deleting or renaming a file before `send` has reported it now always fails, as it did while bytes remained to be read.

**Test.** `test_send_sources.py::test_a_change_after_the_last_read_fails[True]`.
