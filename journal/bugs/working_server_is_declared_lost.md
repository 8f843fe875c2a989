# A working server that cannot reach etcd can be declared lost

**Found by.** Independent test of replication.

**How it shows.** One of four servers cannot reach etcd. It is ready, saves files and answers queries. `cluster remove --lost` deletes it from
the map and exits with 0, although the manual promises 75 "while the server still works". `cluster show` calls it `missing`, which invites the command.

**Cause.** `require_no_lease` (`server/cluster/io/membership.cc`) takes a missing lease for a loss. The members' reports already name the peers
that they miss, and the temporary drain uses them. [That refusal was considered](lost_declaration_can_be_wrong.md), but the manual does not state the limit.

**Fix.** A working server that has not renewed its lease for 2 s says so in each frame. Peers that have had such a frame within 3 s name it in their reports, and the declaration exits with 75
if a report still does after 5 s. That is positive evidence, so a server that is stopped or cut off can be declared lost as before.

Rejected: requiring that members report the server as down. They report only outages of two or more servers, since every server would otherwise write to etcd at each failure.

**Test.** `test_working_server_without_etcd_cannot_be_declared_lost`.
