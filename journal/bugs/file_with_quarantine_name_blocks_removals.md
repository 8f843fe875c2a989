# A file named `.haul-removing` was not uploaded, and stopped deletions

**Found by.** An independent test (A1).

**How it showed.** The agent skipped the file. Every saved file in its directory stayed in the spool, and `--once` exited 1.
A symbolic link of that name also stopped deletions.

**Cause.** The scanner ignored the name whatever the entry's type, and the quarantine took `EEXIST` from `mkdir` for an existing directory.

**Fix.** Only a directory of that name is the quarantine. If another entry has the name, files are renamed to `.haul-removing-NAME.CHECKSUM`, as on a full disk.

**Cost.** In such a directory, a file whose name is too long for the prefix is checked and deleted under its own name.

**Test.** `test_file_with_the_quarantine_name_is_uploaded_and_blocks_no_removal` in `tests/test_agent_spool.py`.
