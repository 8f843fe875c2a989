# A renamed truck kept its previous name's configuration

**Found by:** independent test of fleet control

**How it showed:** fleet/renamed_truck_keeps_configuration.py.

**Cause:** Stored documents were not tied to the truck's name, and their versions outranked those of the new name.

**Fix:** The state stores the name. Under another one, at a start or a reload, the agent forgets the truck's configuration,
certificate, requests and listing order, and waits for the new ones as a new state does.

**Cost:** One appended field. The first start after the upgrade adopts its present name.

**Test:** `test_renamed_truck_takes_the_configuration_of_its_new_name` in tests/test_agent_settings.py.
