# A cursor skipped files after a restore

Found by an independent test of the history. A restored archive repeated root numbers that the cursor had passed, and `list --cursor-file` exited with 0.

Cause, fix and cost: [rebuild_from_copies.md](../rebuild_from_copies.md).

Tests: the script of this name.
