# The end of a rollout restored the old configuration

**Found by:** independent test of fleet control

**How it showed:** With slow syncs on their server, 6 of 6 trucks deleted an unsaved clip.

**Cause:** The end was a second write, which was published before the first.

**Fix:** The fleet's configuration ends the rollout by its version, and both are sent together. See
[configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.RolloutEndsTogetherWithItsBaseOnAServerWithASlowDisk`, and
tests/reproductions/fleet/ending_rollout_restores_old_configuration.py.
