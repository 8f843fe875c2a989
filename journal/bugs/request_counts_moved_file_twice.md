# A request fails although it has saved every file of a renamed directory (open)

**Found by** an independent test of the agent's clients.

**How it shows.** A directory such as `current/` is renamed while a request uploads its files. All of them are saved, but the request ends
with "1 of 2 files saved", and `--wait` exits with 1, "the truck could not save 1 of the matching files".

**Cause.** No event tells a transfer that its directory has moved, so the old transfer and the file's new entry exist together.
`src/truck/control/request_table.cc:322` keeps the highest count, without comparing identities.

**Test.** `test_request_counts_a_file_once_after_the_rename_of_its_directory` in `tests/test_request_renamed_directory.py`, an expected
failure.

**Fix.** A request counts each inode once, and a vanished match whose inode is saved is no loss.
