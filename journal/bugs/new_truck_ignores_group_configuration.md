# A new truck ignored its group

**Found by:** independent test of fleet control

**How it showed:** Beside a dead server, a restarted one confirmed a subscription without the group configuration, and held files
were uploaded.

**Cause:** A server that had not caught up omitted that document.

**Fix:** A new agent receives it at once. See [configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.NewTruckGetsItsGroupFromARestartedServerBesideADeadOne`, and
tests/reproductions/fleet/new_truck_ignores_group_configuration.py.
