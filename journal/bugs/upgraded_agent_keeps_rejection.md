# An upgraded agent kept its rejection of a new key

**Found by:** independent test of operations

**How it showed:** A configuration that 0.2.1 had rejected stayed `rejected` after the upgrade.

**Cause:** No start tried a rejected document again.

**Fix:** [Each start and reload does](repeated_group_configuration_is_not_delivered.md).

**Test:** tests/test_upgraded_agent_orders.py.
