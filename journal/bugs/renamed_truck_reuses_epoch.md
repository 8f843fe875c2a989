# A renamed truck uses an epoch of its previous name

**Found by:** independent test of the operator's tools

**How it shows:** A running spare agent gets a truck's credentials and a reload. If its epoch equals that truck's latest
one, its files get ordinals that the former agent has used. It deletes a saved file from the spool, while `get` returns
the former agent's earlier version of that name, with exit code 0.

**Cause:** `RemoteControl::check_truck_name` (`src/truck/agent/remote_control.cc`) forgets the orders, but keeps the
epoch, which the servers have reserved for the previous name. `InstanceTable::check_epoch` replaces only an epoch that is
below the servers'.

**Test:** `test_file_that_a_renamed_agent_saves_is_the_latest_version` in tests/test_renamed_truck_order.py.

**Open.**
