# agent --once with new state ignores the fleet's configuration (open)

**Found by.** Code review of the fix of RT22.

**How it showed.** With a new state directory, `--once` uploaded and deleted a file that the fleet configuration holds for
requests.

**Cause.** Without a local `on_request` rule, `--once` opens no control connection, so [the wait for
orders](new_state_uploads_before_configuration.md) does not apply.

**Why it stays open.** No fix was tried.

**Test.** `tests/known_issues/fleet/once_ignores_fleet_configuration.py`.
