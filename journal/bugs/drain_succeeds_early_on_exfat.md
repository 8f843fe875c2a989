# `drain` succeeds early on exFAT

**Found by** an independent test of the agent.

**How it showed.** It exited with 0 while 6 of 12 clips were unsaved.

**Cause.** It knew files by inode numbers, which FAT changes when they leave the cache, and took an unknown number for a saved file.

**Fix.** Only a completion ends the wait. See [the design](../waiter-identities.md).

**Test.** `tests/reproductions/agent/drain_succeeds_early_on_exfat.py`.
