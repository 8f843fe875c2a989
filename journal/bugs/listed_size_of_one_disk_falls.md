# `list` showed a size that one disk had, and later less

**Found by** the developers' review of the version rules, and reproduced by an independent test of the core. With two disks full and one of those servers paused, `list` showed 1,114,112 bytes, and then 1,048,576.

**Cause.** One replica has more bytes than the others, and no other can take them. They were either never committed, or were committed with a replica that is silent or has lost its disk; the replies are the same in both cases.
The entry gave the longer size, with `replicated: false`.

**Fix.** Such an entry has null for `committed_offset`, `complete`, `completion_sequence` and `completion_time`, and for `size` unless the truck has declared it. That is "unavailable" for one row, as `get` already answered.

**Rejected.** The shorter size may be below an offset that a truck was told. Failing the list would let one version hide every other file, just when an operator needs it to free space.

**Wrong guess.** The first verdict was that no fix exists. It assumed that the row needs a number.

**Cost.** A client of the API must accept null there. The erasure's list, the only one that `haul` 0.2.0 parses into numbers, never has such a row.

**Test.** `ResponsesTest.EntryOfOneDiskReportsNoProgress`. The history checker and the audit no longer accept a falling offset after `replicated: false`.
The script that showed the bug, `listed_size_of_one_disk_falls.py`, compares the offset with a number, so it stops on the null with a script error and proves nothing.
`test_a_size_on_one_disk_is_listed_as_null_until_every_replica_answers` repeats its steps, and expects null during the pause and exactly 1 MiB afterwards.

**Weakened checks.** An independent review found that a null row escaped every check of progress. The simulation now keeps the catalog's offset as an upper bound, and both checkers of real processes reject a saved file's null row in a final list.
