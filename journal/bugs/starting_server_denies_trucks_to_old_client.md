# A starting server told older commands that there are no trucks

**Found by:** independent test of the fixes to fleet control

**How it showed:** fleet/starting_server_denies_trucks_to_old_client.py. `fleet status --truck` of 0.2.0 exited 3.

**Cause:** [The previous fix](starting_server_admits_revoked_operator.md) caused it: it answered with an empty page and
`complete: false`, which 0.2.0 does not read.

**Fix:** The answer is 503, unless the request skips a server, as `haul status` and the console do once they have reported it
as silent. `haul status` omits the trucks of an unready server that refuses to list them.

**Rejected and remaining:** Naming the peers as unreachable would have left the exit code 0 for the whole list.

**Cost:** `haul status` of 0.2.0 exits 75 while a server starts and all others answer.

**Test:** `test_starting_server_refuses_a_revoked_operator` in tests/test_missed_revocation.py.
