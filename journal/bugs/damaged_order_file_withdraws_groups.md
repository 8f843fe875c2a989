# A damaged order file withdrew groups

**Found by:** independent test of fleet control

**How it showed:** A single server warned of the file, yet sent an empty group configuration.

**Cause:** Its test for a complete table ignored the load error.

**Fix:** The read that a replacement needs fails with that error. Once the file is deleted, the truck has the later time. See
[configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.ServerWithADamagedFileWithdrawsNoGroup`, and
tests/reproductions/fleet/damaged_order_file_withdraws_groups.py.
