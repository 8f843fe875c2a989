# A restart beside a dead replica stops running agents while etcd is down

**Found by.** Independent test of replication.

**How it shows.** Three servers use etcd. One is dead and etcd is down, as when both ran on one host. A second server restarts. A running agent
then saves nothing, although two replicas answer. The manual says that running agents continue beside a dead and a restarted replica, and that
uploads continue while etcd is down. With etcd running, the file is saved.

**Cause.** A replica that is not current may commit only after it has read the map from its source (`is_map_confirmed_`), or has merged both other
replicas (`CatchUpState::may_commit`, `server/cluster/core/catch_up_state.cc`). A majority of members with the same map does not suffice.

**Test.** `test_agent_saves_after_a_restart_beside_a_dead_server_without_etcd`.

**Considered, by reading.** A majority with the same map could replace the read. But that read is what tells a stopped server, which was wrongly declared lost, that its map is outdated. With a peer that
is cut off too, it would commit files that the new map calls absent until both return. A fix needs a change to `models/handoff.m` first. Nothing was built.

Open.
