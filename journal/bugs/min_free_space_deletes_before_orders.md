# min_free_space deleted files before a new state had its orders

Found by an independent test of the agent, with agent/min_free_space_deletes_before_orders.py.
It has the cause and the fix of [new_state_uploads_before_configuration](new_state_uploads_before_configuration.md).
The test is `SpaceTest.NewStateWaitsForItsOrders`.
