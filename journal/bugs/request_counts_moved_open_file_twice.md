# A request counts an open recording twice after the rename of its directory

**Found by** an independent test of the requests.

**How it shows.** A request waits for an open recording, whose directory is then renamed. The whole file is saved, but the request ends with "1 of 2 files" and exit code 1.

**Cause.** The former path keeps an entry with the old stat. `UnsavedFiles::add_file` and `has_saved_link` join the two only if their modification times are equal.

**Test.** `test_request_counts_an_open_file_once_after_the_rename_of_its_directory` in `tests/test_request_growing_files.py`.

**Fix.** The inode and the birth time join the two paths, whatever their dates.
