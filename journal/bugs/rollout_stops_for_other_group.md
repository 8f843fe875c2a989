# Another group's failure stopped a rollout

**Found by:** independent test of fleet control

**How it showed:** Every truck had applied the rollout.

**Cause:** A failure counted against each rollout in the joined document.

**Fix:** A truck whose applied version has the rollout counts as a success. See
[configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.FailureOfAnotherGroupStopsNoRollout`, and
tests/reproductions/fleet/rollout_stops_for_other_group.py.
