# A rollback was stuck after the first checkpoint

Found by an independent test of the operator's procedures. Release 0.2.1 took the checkpoints for damaged manifests, and never became ready.

Cause, fix and cost: [rebuild_from_copies.md](../rebuild_from_copies.md).

Tests: the script of this name. It now follows the new procedure, and also checks a second upgrade.
