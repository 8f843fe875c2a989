# An agent accepted an expired server

**Found by:** independent test of fleet control

**How it showed:** fleet/agent_accepts_expired_server.py. An agent with a correct clock uploaded to an expired server and
deleted its file.

**Cause:** Expiry was checked only against the stored lower bound of the time, which the expired server's own clock supplied.

**Fix:** Expiry is checked against the system time too, if it lies within the validity of the truck's own certificate. That
time is not stored, so a corrected clock takes effect at once.

**Rejected and remaining:** Always using the system time would strand a truck that boots in 2090. A truck whose own
certificate has expired cannot tell its correct clock from such a one.

**Cost:** A truck whose clock is ahead, past the server's expiry but not past its own, keeps its files until the clock is
corrected or the server is renewed. [A later fix](fast_truck_clock_refuses_servers.md) limits that to a clock that no server has confirmed since the boot.

**Test:** `test_agent_refuses_a_server_that_has_expired_by_its_own_clock` in tests/test_certificate_authority.py,
and `TruckClockTest.CertificatesExpireByAPlausibleSystemTime`.
