# A truck without a group keeps a rollout that the servers have lost

**Found by:** independent test of fleet control

**How it shows:** The servers lose their orders during a rollout to the fleet. A truck without labels then shows the next fleet
configuration as `applied`, but the lost rollout still overrides it, and its `expendable` rule deletes an unsaved file. Neither a
new rollout nor `--percent 0` reaches that truck, so the steps of docs/fleet.md do not help. Only a label and a group for it do.

**Cause:** `GroupIndex::is_version_known()` replaces a version from before the first layer only if the truck has a group.

**Test:** tests/test_rollout_after_rebuild.py, `LaterFleetConfigurationEndsALostRollout` and `LaterRolloutReplacesALostOne`.

**Fix:** The lowest bit of a version's hash now says whether the content has any layer with a selector. One without is replaced after
any later configuration or rollout for the fleet, since those end it whatever the servers have lost. Replacing every old version was
rejected: it would withdraw a group that the operator has not set again yet.

**Remaining:** A lost rollout to a selector, or one that release 0.3.0 delivered, stays until a group of the truck is set.
