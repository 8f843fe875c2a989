# A cut-off server showed the fleet's reports to a revoked operator

**Found by:** a check of the recorded limits (K29)

**How it showed:** `/v1/trucks` answered 15 s after the revocation on the other side.

**Cause:** It needed no authorization, so that `haul status` could explain a server without peers.

**Fix:** It needs one. Without a confirmation it fails, or gives an empty, incomplete page to a client that has already skipped
the peers.

`/metrics` on the admin listener had the same reports as series for each truck. Without a confirmation it now omits those, after 5 s.

**Rejected, and cost:** `/v1/status` and the server's own metrics still answer. A server without peers cannot tell a revoked holder
from a valid one, so it would have to refuse both. Its warnings name the steps that end such a state, and the alerts for an outage
read its metrics. In a minority, `haul status` takes 5 s longer and lists no trucks.

**Test:** tests/reproductions/recorded/cut_off_server_serves_revoked_operator.py. The status:
`test_isolated_server_shows_no_metrics_to_a_revoked_operator`, an expected failure, which also requires that
`/metrics` names no truck.
