# A revocation stays on a server outside the map

**Found by:** independent test of the operator's tools

**How it shows:** A spare, or a server that keeps running after `cluster remove`, is ready and serves commands. A
`crl.pem` that is installed there is reloaded and counted, without a warning. No member learns of it, so the revoked
truck keeps saving files.

**Cause:** A member fetches lists only from the servers of the map (`RevocationReplicator::handle_request` and
`handle_digest` in `src/server/fleet/revocation_replicator.cc`), although the authority's signature needs no trusted
sender. `AccessControl::compute_state` likewise reads `revoked_trucks` only of the map's servers.

**Test:** `test_list_on_a_ready_server_without_a_warning_applies_everywhere` in
tests/test_revocation_on_removed_server.py.

**Open.**
