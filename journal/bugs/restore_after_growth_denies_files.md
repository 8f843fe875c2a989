# Ready servers denied files that restored disks had

Found by an independent test of the operator's procedures. `get` exited with 3 for 14 to 24 s after a restore of 20,000 files.

Cause, fix and cost: [restore_across_growth.md](../restore_across_growth.md).

Tests: `RestoreAcrossGrowthTest.NothingIsAbsentUntilEveryServerHasHandedOverItsRecords`, and the script of this name.
