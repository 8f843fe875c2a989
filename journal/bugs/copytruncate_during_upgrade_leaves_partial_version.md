# A copy that is made during the upgrade does not continue its log

**Open. Found by** an independent test.

**How it shows.** The agent of 0.2.1 stops with a partly sent log, and `copytruncate` or `renamecopy` rotates it before the new agent starts. That version stays
partial, and the copy is saved whole under its rotated name.

**Cause.** Copies are matched with [generations](../log-capture.md), and a record of 0.2.1 becomes one only through the log itself.

**Possible fix.** At the start, make an uncaptured generation without a source from the hash in each such record.

**Test.** `test_copy_continues_a_log_of_the_previous_release` is an expected failure.
