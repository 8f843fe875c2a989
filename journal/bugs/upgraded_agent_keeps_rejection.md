# An upgraded agent keeps the rejection of a configuration that it understands

**Found by:** independent test of the operator's tools

**How it shows:** The operator stores a configuration with a key that is new in 0.3, such as `rule.segment_duration` or
`rule.capture`, both of which the changelog recommends. An agent of 0.2.1 rejects it. After its upgrade, that agent
still reports `rejected` with "unknown key", and runs its earlier rules: it uploads and deletes the files that the order
keeps `on_request`.

**Cause:** The state stores `kRejected`, and `SettingsTrial` (`src/truck/control/settings_trial.cc`) tries such a
document again only after another one is confirmed. The server does not send a version that the truck holds.

**Test:** `test_upgraded_agent_applies_a_configuration_with_a_new_key` in tests/test_upgraded_agent_orders.py.

**Open.**
