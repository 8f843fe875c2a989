# Servers that do not answer for 30 s make a truck roll back a good configuration (open)

**Found by.** The developers' [load test](../fleet-orders.md#one-configuration-to-12000-trucks) (RS36, RT34).

**How it showed.** 96 of 12,000 generated trucks rolled back on an overloaded machine. That run was not repeated. One agent whose
server is paused during the trial does the same, and does not have the configuration 45 s after the server's return.

**Cause.** A trial fails after 30 s without a new session, and the next one is due after 10 minutes. The truck cannot tell an
overloaded server from a configuration that cuts it off.

**Why it stays open.** Any timeout can be exceeded, and without one a bad configuration strands the truck. A slow connection under the
old settings would suggest that the trial proved nothing, but both uses of that are worse:

- Repeating the trial at once spends all three trials within one overload, which makes the rollback final.
- Not counting the trial lets a bad configuration take the first 30 s of every period of coverage, without end.

The rollback is reported, and loses no file.

**Test.** `tests/known_issues/fleet/outage_rolls_back_good_configuration.py`.
