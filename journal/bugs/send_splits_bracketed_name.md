# send took a name in brackets for a list

**Found by.** Independent test of the operator's tools (`operations/send_splits_bracketed_name.py`).

**How it showed.** `haul send '[front]'` saved the file `front` and exited 0.

**Cause.** CLI11 parses a bracketed value of a list option as a list.

**Fix.** The command line appends a NUL to such an argument, and each option removes it after CLI11's parsing.

**Alternatives and wrong guesses.** `allow_extra_args(false)`, which the named options use, also limits a positional option to one
value.

**Cost.** None.

**Test.** `test_send_sources.py::test_brackets_and_plus_signs_are_part_of_a_path`. It fails without the fix.
