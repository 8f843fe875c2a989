# agent --once never uploaded if only its control connection failed

**Found by:** independent test of the agent

**How it showed:** With a new state and an RTT of 2.7 s, every run exited with 75 after 61 s, and uploaded nothing.

**Cause:** [An earlier fix](once_ignores_fleet_configuration.md) caused it. A new state waits up to 120 s for its orders, but a single run
ends after 61 s without progress. The control connection waited only 2.5 s for its SYN-ACK.

**Fix:** After 10 s in which only an upload connection works, a new state waits 8 s for that SYN-ACK. If the control connection still
fails after 40 s, `--once` uploads without orders.

**Cost:** Each such run starts its uploads 40 s late.

**Test:** `RemoteControlTest.SingleRunFetchesItsConfigurationDespiteALongRoundTrip` and `SingleRunUploadsIfOnlyTheControlConnectionFails`.
