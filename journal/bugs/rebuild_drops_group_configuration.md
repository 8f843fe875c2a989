# A rebuild withdrew the configurations of groups

**Found by:** independent test of operations

**How it showed:** Trucks fell back to their own rules and deleted unsaved files, and the status showed nothing.

**Cause:** Servers without groups sent an empty configuration, and a hash orders nothing.

**Fix:** The version has a time. A truck keeps a configuration that the servers lack, which shows as `pending`. See
[configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.TruckKeepsItsGroupAfterARebuildUntilThatGroupIsSetAgain`, and
tests/reproductions/operations/rebuild_drops_group_configuration.py.
