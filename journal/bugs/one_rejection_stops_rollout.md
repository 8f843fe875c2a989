# One rejection among 20 trucks stopped a rollout

**Found by:** independent test of fleet control

**How it showed:** The cause was "failed on 1 of 1 trucks".

**Cause:** Only finished trials counted, and a rejection precedes every success.

**Fix:** Trucks on trial and online ones count too. See [configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.RolloutStopsAtATenthOfItsTrucksAlsoAfterARestart`, and
tests/reproductions/fleet/one_rejection_stops_rollout.py.
