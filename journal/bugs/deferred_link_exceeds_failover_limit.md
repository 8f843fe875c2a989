# A deferred link that has become slower exceeds the 2 s of P2

**Found by** an independent test of admission and backoff.

**How it shows.** A slow log uses Wi-Fi, beside a modem that strips options and whose RTT has risen from 100 ms to 700 to 900 ms. When the Wi-Fi fails, the log pauses for 2.3 to 2.9 s. Release 0.3.0 pauses for 1 s.

**Cause.** `ServerConnections::can_defer_link` uses the link's lowest RTT, and a link without a connection is not measured again.

**Fix.** A stream, and a pool that stays busy for 5 s, connect on every link. So does a link whose last refused join took over 150 ms; such joins repeat every 30 s.
A small file can still meet an RTT that has risen since the last of them.

**Cost.** One handshake per stripped link in those cases.

**Test.** `tests/test_deferred_link_failover.py` and `DeferredLinkTest`.
