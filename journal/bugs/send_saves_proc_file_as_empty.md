# send saved a file of /proc as empty

**Found by.** Independent test of the clients (`clients/send_saves_proc_file_as_empty.py`).

**How it showed.** `send /proc/version` exited 0 and saved 0 bytes.

**Cause.** It trusted `st_size`.

**Fix.** Opening a file reads one byte at its size. If there is one, `send` exits 1 and suggests standard input. A file that is
shorter than its size already failed.

**Cost.** One `pread` for each file.

**Test.** `test_send_sources.py::test_a_file_with_bytes_beyond_its_size_is_refused`. It fails without the fix.
