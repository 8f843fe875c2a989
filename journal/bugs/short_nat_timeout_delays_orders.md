# A NAT timeout under 28 s delays orders on a metered link (open)

**Found by.** The developers (RT29).

**How it showed.** Behind an emulated NAT with a timeout of 10 s, the control connection was made 32 times in an hour, by its end
9 minutes apart. Orders wait for the next connection.

**Cause.** Each connection stalls at its first heartbeat. That counts as a failed handshake, whose backoff grows to 20 minutes.

**Partial fix.** After two such stalls, an unmetered link sends its heartbeat every 7 s. The same hour takes 3 connections.

**Cost.** Four times the heartbeats on such a link, until a lasting connection ends.

**Why the rest stays open.** A metered link may idle at 1 MB a day. At 215 bytes, or 299 on the `udp` network, that is one
heartbeat in 19 s, or 26 s, with nothing left for reports. Behind such a NAT either the budget or the delay of 45 s must fail, and
the agent keeps the budget. For the same reason `udp` can reach 1.05 MB, by calculation, if reports and listings both use up their
daily budgets: a longer interval would fail behind the common timeout of 30 s.

**Test.** `ChannelTest.HeartbeatsAdaptToAShortNatTimeoutOnAnUnmeteredLink`. The rest is the expected failure in
`ChannelTest.ShortNatTimeoutOnAMeteredLinkKeepsTheBudgetButDelaysOrders`.
