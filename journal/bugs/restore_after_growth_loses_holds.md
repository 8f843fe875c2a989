# A restore across growth lost all holds

Found by an independent test of the operator's procedures. Without an archive, backups that preceded `cluster add` returned the clips, but no hold and not every empty file.

Cause, fix and cost: [restore_across_growth.md](../restore_across_growth.md).

Tests: `RestoreAcrossGrowthTest`, `RandomRunTest.HoldsAndFilesSurviveARestoreAcrossGrowth`, and the script of this name.
