# A renamed agent uploads before its group's configuration arrives

**Found by:** independent test of fleet control

**How it shows:** An agent starts with credentials of another name, and uploads a file that the groups of both names keep on request.

**Cause:** It forgets its group's and its own configuration, but keeps the fleet's. `OrderIndex::add_group_document()` therefore
takes it for an agent that has subscribed, and confirms the subscription before it sends the configurations.
`RemoteControl::check_first_subscription()` takes it for a new one, and does not wait for them.

**Test:** tests/test_renamed_truck_groups.py.

**Fix:** Until its first subscription, an agent names no fleet configuration that it held before, so the server sends everything before the
confirmation. It ignores a lower version than its own. A longer wait was rejected as a guess, and forgetting the fleet's configuration
because that may name the servers.
