# A rebuild from a copy of the running archive lost all holds

Found by an independent test of the operator's procedures. The servers became ready, and `erase` deleted a held file.

Cause, fix and cost: [rebuild_from_copies.md](../rebuild_from_copies.md).

Tests: `CatalogTest.ARebuildRequiresTheManifestToWhichACheckpointHasMovedAHold`, and the script of this name.
