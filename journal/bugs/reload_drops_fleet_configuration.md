# A conflicting local edit discarded the fleet's configuration

**Found by:** independent test of fleet control

**How it showed:** fleet/reload_drops_fleet_configuration.py. Held files were uploaded.

**Cause:** A reload or a start dropped stored documents until the combination was valid.

**Fix:** Such a reload is refused. A start keeps the document, reports it as `rejected`, and uploads and deletes nothing
until a reload or a new order ends the conflict.

**Rejected and remaining:** Refusing to start would cut the truck off from the order that repairs it.

**Cost:** A truck that starts with a conflict stops uploading until an operator acts, which works remotely. `--once` fails.

**Test:** `test_conflicting_file_releases_no_held_file` in tests/test_agent_settings.py,
`SettingsTrialTest.ConflictFailsAReloadAndSuspendsAtAStart`.
