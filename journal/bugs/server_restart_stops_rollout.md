# A restart stopped a rollout

**Found by:** independent test of fleet control

**How it showed:** 19 of 20 trucks had applied it.

**Cause:** The outcomes were only in memory.

**Fix:** They come from the stored reports. See [configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.RolloutStopsAtATenthOfItsTrucksAlsoAfterARestart`, and
tests/reproductions/fleet/server_restart_stops_rollout.py.
