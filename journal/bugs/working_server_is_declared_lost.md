# A working server that cannot reach etcd can be declared lost

**Found by.** Independent test of replication.

**How it shows.** One of four servers cannot reach etcd. It is ready, saves files and answers queries. `cluster remove --lost` deletes it from
the map and exits with 0, although the manual promises 75 "while the server still works". `cluster show` calls it `missing`, which invites the command.

**Cause.** `require_no_lease` (`server/cluster/io/membership.cc`) takes a missing lease for a loss. The members' reports already name the peers
that they miss, and the temporary drain uses them. [That refusal was considered](lost_declaration_can_be_wrong.md), but the manual does not state the limit.

**Test.** `test_working_server_without_etcd_cannot_be_declared_lost`.

Open.
