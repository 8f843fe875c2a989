# `submit` fails on exFAT through FUSE

**Found by** an independent test of the agent.

**How it showed.** It exited with 1, "Invalid argument".

**Cause.** It lacked the agent's fallback for `RENAME_NOREPLACE`.

**Fix.** Both use `rename_private_file()`. That needs a name that no other program uses, so such a file system costs a copy.

**Test.** `tests/reproductions/agent/submit_fails_on_exfat.py`.
