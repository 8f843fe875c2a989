# An agent with a correct clock accepted an expired server

**Found by:** a check of the recorded limits (K28)

**How it showed:** It uploaded and deleted a file after the correction of its slow clock, or once its own certificate had expired.

**Cause:** A server that agreed with the slow clock capped the time for the rest of the boot. A time past the truck's own expiry
counted as wrong. By reading, an open connection never checked the certificate again.

**Fix:** No server's time overrides a later system time. The system time counts until five years after the truck's expiry. A
connection checks its server once a second while it receives.

**Rejected, and cost:** This undoes the [partial fix for fast clocks](fast_truck_clock_refuses_servers.md), and reverses its two
tests. They gave the truck the same observations as this bug's script: an agreeing server, a forward step past its expiry, and a
restart. No rule passes both, and keeping the files loses nothing. So a truck whose clock steps past the servers' expiry uploads
nothing until it is corrected.

**Test:** `test_step_of_a_truck_clock_expires_a_server_that_has_agreed_with_it`, two cases of `TruckClockTest`, and
tests/reproductions/recorded/expired_server_stays_accepted.py, also with `--expired-truck`.
