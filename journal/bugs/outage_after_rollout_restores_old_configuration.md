# An outage at the end of a rollout restored the old configuration

**Found by:** independent test of fleet control

**How it showed:** After 33 s without coverage, a truck deleted an unsaved clip.

**Cause:** After a rollback, the agent tried its pending configurations singly.

**Fix:** It always tries them together. See [configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.OutageAsARolloutEndsRestoresNoOlderConfiguration`.
`SettingsTrialTest.FailedConfigurationsApplyTogetherOnceTheCauseIsReplaced` replaces a test that required single trials, and
tests/reproductions/fleet/outage_after_rollout_restores_old_configuration.py.
