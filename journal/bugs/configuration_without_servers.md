# `fleet configure` accepted an empty list of servers

**Found by:** recorded by the developers (RS30)

**How it showed:** `servers = []` was stored, and only the trucks refused it.

**Cause:** The list was checked only after all layers were combined.

**Fix:** The check of one remote layer refuses it, in the command and at the server.

**Cost:** None.

**Test:** `test_configuration_without_a_server_is_refused` in tests/test_fleet_replicas.py.
