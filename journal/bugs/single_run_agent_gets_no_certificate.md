# agent --once never received its renewed certificate

**Found by:** independent test of fleet control

**How it showed:** `fleet renew` kept exiting with 0.

**Cause:** It opened no control connection.

**Fix:** [Every run opens it](single_run_agent_ignores_configuration.md).

**Rejected, and cost:** Opening it only near the certificate's expiry would be another special case.

**Test:** tests/reproductions/fleet/single_run_agent_gets_no_certificate.py.
