# A rolling replacement forgot silent trucks

**Found by:** independent test of the operator's tools

**How it showed:** operations/replacement_forgets_silent_trucks.py. Of 1,000 silent trucks, 64 remained in `fleet status` and
in the alert series.

**Cause:** A new disk received 64 reports every 2 s, and nothing that an operator waits for covered that.

**Fix:** At its start and after each change of the map, a server pages through every peer's trucks, and keeps those whose
replica it is. `haul_cluster_audit_running` is 1 meanwhile, and the snapshot is saved afterwards. A peer that does not answer
is asked until it does, but does not hold the gauge.

**Rejected and remaining:** The first version made the server unready instead, which every change of the map would have done
to all servers at once.

**Cost:** Each start and change of the map reads every peer's reports once. The queries exist in 0.2.0.

**Test:** `test_rolling_replacement_keeps_silent_trucks` in tests/test_fleet_replicas.py.
