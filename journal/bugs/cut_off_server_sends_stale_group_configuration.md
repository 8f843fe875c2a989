# A cut-off server sent a replaced group configuration

**Found by:** independent test of fleet control

**How it showed:** 51 s into a partition, a truck returned to older rules and deleted an unsaved clip.

**Cause:** The server took a majority of clock readings, including those of silent peers, for contact with a majority.

**Fix:** A replacement needs a read from a majority. See [configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.IsolatedServerRestoresNoReplacedGroupConfiguration`, and
tests/reproductions/fleet/cut_off_server_sends_stale_group_configuration.py.
