# The library stream on the connection pool

A stream was one connection. After a fallback it stalled for 61 s beside a working link, and its close trusted a
proxy's ACK.

**First step, replaced.** Chunks inside TLS, with `close_notify` as the receipt, fixed the close but not the stall.

**Kept.** Both directions use the uploads' range scheduler and reassembler. One message, `StreamReport`, carries receipts,
flow control and the close. The stream has its own id, since a pool's id changes when all its handshakes fail.

| Finding | Change |
|---|---|
| The first side to finish left at once. If its last report was on a failing connection, the other side failed: 2 of 3,000 seeds | It stays for up to 5 s, until the peer reports that it has finished too |
| A process then waited 5 s at its exit for connections on dead links | 0.5 s with TLS |
| Sessions run only when due, and an ACK is no event: a 20 MB plaintext pipe took 56 s, and no check failed | The close no longer waits for a turn, and the seeds limit the duration |

The listener's connections were not coupled by congestion control until 0.2.1 (`bugs/listener_connections_are_not_coupled.md`).
