# A restored server showed an unknown configuration as applied

**Found by** an independent test of [the fix for configurations after a restore](restored_server_cannot_configure_truck.md).

**How it showed.** The backup preceded the first configuration of its kind. `fleet configuration` printed nothing, and a truck that reported the lost version was `applied`. 0.2.0 does so too.

**Cause.** The status compares only the kinds that are in `latest_documents`.

**Fix.** An absent configuration counts as version 0, so the truck is `pending`, with the error that asks to set it again.

**Cost.** None.

**Test.** `test_configuration_that_the_servers_lack_is_pending` failed without the fix.
