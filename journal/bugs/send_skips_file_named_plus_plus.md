# send skipped a file named ++

**Found by.** Independent test of the client fixes (`clients/send_skips_file_named_plus_plus.py`).

**How it showed.** `send first ++` exited 0 without saving `++`.

**Cause.** CLI11 takes `++` for the end of a subcommand.

**Fix.** It is escaped as [a name in brackets](send_splits_bracketed_name.md) is.

**Cost.** None.

**Test.** `test_send_sources.py::test_brackets_and_plus_signs_are_part_of_a_path`.
