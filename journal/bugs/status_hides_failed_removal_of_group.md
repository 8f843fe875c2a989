# The status hid a failed removal from a group

**Found by:** independent test of fleet control

**How it showed:** A truck had rolled the removal back, and `fleet status` showed no group configuration.

**Cause:** Version 0 on both sides hid the report, whatever its state.

**Fix:** The report is omitted only if no configuration is in effect either. See
[configuration_order.md](../configuration_order.md).

**Test:** tests/reproductions/fleet/status_hides_failed_removal_of_group.py.
