# A repeated group configuration was not delivered

**Found by:** independent test of fleet control

**How it showed:** It stayed `rejected` after the truck's file was corrected.

**Cause:** Its version was a hash of the text, and the agent retried no rejected document.

**Fix:** A repeated order has a later time, and a start or reload retries. See
[configuration_order.md](../configuration_order.md).

**Test:** `ConfigurationDeliveryTest.RepeatedOrderIsTriedAgain`,
`SettingsTrialTest.RejectedConfigurationIsTriedAgainAfterAChangeOfTheLocalFile`, and
tests/reproductions/fleet/repeated_group_configuration_is_not_delivered.py.
