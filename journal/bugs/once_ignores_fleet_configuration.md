# agent --once with new state ignores the fleet's configuration

**Found by.** Code review of the fix of RT22.

**How it showed.** With a new state directory, `--once` uploaded and deleted a file that the fleet configuration holds for
requests.

**Cause.** Without a local `on_request` rule, `--once` opens no control connection, so [the wait for
orders](new_state_uploads_before_configuration.md) does not apply.

**Fix.** `--once` opens the connection until the state has subscribed. That alone would keep the first configuration for ever on a
truck that only runs `--once`, so it also opens it while the state holds a configuration.

**Cost.** Those runs make a second handshake, and last at least 1.5 s, or 10 s without a server. [A later
fix](single_run_agent_ignores_configuration.md) opens the connection in every run.

**Test.** `test_once_fetches_the_fleet_configuration_and_its_replacement`.
