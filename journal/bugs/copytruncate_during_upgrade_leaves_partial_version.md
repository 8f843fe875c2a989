# A copy that was made during the upgrade did not continue its log

**Found by** an independent test.

**How it showed.** The agent of 0.2.1 stopped with a partly sent log, and `copytruncate` or `renamecopy` rotated it before the new agent started. That version stayed
partial, and the copy was saved whole under its rotated name.

**Cause.** Copies are matched with [generations](../log-capture.md), and a record of 0.2.1 became one only through the log itself.

**Fix.** The start makes an uncaptured generation from the hash in each such record, unless a complete backup continues it. Without a log or a copy,
that generation ends with a gap record. The first attempt aborted in 14 of 150 seeds, on the records of an absent volume, which are already claimed.

**Test.** `test_copy_continues_a_log_of_the_previous_release`.
