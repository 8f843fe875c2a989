# A rollout kept the keys of the file that it replaces

**Found by:** independent test of fleet control

**How it showed:** A rollout without an `expendable` rule was `applied`, and the rule still deleted clips.

**Cause:** A rollout is a layer above its group's file.

**Fix:** A new rollout that omits a key of that file is refused, with the keys. The script now accepts that refusal. See
[configuration_order.md](../configuration_order.md).

**Rejected, and cost:** Omitting the layer below would change running rollouts, and cannot work for the fleet's configuration. A
file that relied on the layering must now repeat those keys.

**Test:** `ConfigurationDeliveryTest.RolloutThatOmitsAKeyOfItsBaseIsRefused`, and
tests/reproductions/fleet/rollout_keeps_keys_of_replaced_file.py.
