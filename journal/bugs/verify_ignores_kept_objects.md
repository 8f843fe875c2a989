# A move's verification ignored kept objects

Found by an independent test of the operator's procedures. It passed a copy that lacked an object of `remove --keep-exported`.

Cause, fix and cost: [rebuild_from_copies.md](../rebuild_from_copies.md).

Tests: `ArchiveVerificationTest.MoveIsConfirmedOnlyWithTheKeptObjects`, and the script of this name.
