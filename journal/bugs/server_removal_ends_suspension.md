# The removal of a server ends its suspensions

**Found by:** independent test of the operator's tools

**How it shows:** One server lists a truck in `revoked_trucks`, and every server refuses it. After `cluster remove` of
that server, which still runs and lists the truck, the truck saves files again. Neither the command nor `haul status`
says so.

**Cause:** `AccessControl::compute_state` (`src/server/fleet/access_control.cc`) reads only the lists of the map's
servers, and nothing reports a list that leaves with its server.

**Test:** `test_removal_of_a_server_ends_no_suspension_silently` in tests/test_suspension_after_server_removal.py.

**Open.**
