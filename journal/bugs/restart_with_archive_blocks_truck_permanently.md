# Uploads that were refused during a rebuild blocked their truck for good

**Found by** an independent test of the connectors, `connectors/restart_with_archive_blocks_truck_permanently.py`.

**Cause.** The refusal bypassed `OpenAdmission::end_opening()`, so each kept one of 96 slots.

**Fix.** It uses the same reply path as every other failure.

**Cost.** None.

**Test.** `RebuildTest.RefusedUploadsDoNotKeepTheirAdmission`.
