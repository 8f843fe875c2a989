# `cluster remove` exits with 3 after it has removed the server (open)

**Found by** an independent test of the connectors.

**How it shows.** The first of two etcd endpoints applies the transaction, and its reply is lost. The command exits with 3, "the cluster map
has no server named", although it has removed that server. `add` and `drain` succeed under the same fault.

**Cause.** The second endpoint refuses the repeated comparison, so `erase_drained_server()` (`src/server/cluster/io/membership.cc`) plans
the removal again, on the map that already lacks the server.

**Test.** `test_removal_succeeds_through_the_next_endpoint` in `tests/test_etcd_lost_reply.py`.

**Fix.** A server that is missing after the command has planned its removal counts as removed.
