# A second upgrade deleted a file that was saved after a rollback

Found by an independent test of the operator's procedures. It adopted the first upgrade's root, whose tombstone covered a reused ordinal.

Cause, fix and cost: [rebuild_from_copies.md](../rebuild_from_copies.md).

Tests: the script of this name.
