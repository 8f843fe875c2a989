# An observer of the first handshake can join or reset a connection (open)

**Found by.** Code review (RT12).

**How it showed.** A script reads both keys from the third ACK of a TLS pipe and joins from another port. The listener accepts the join,
and refuses the same one with a wrong key.

**Cause.** RFC 8684 sends the keys in the clear, and they alone authenticate MP_JOIN and MP_FASTCLOSE.

**Why it stays open.** No fix exists for the reset: whoever sees a sequence number can reset any TCP connection. Joins could use keys that
are exported from TLS, but Linux and 0.2.0 peers would refuse them, and every join would wait for the TLS handshake. That was not built.
TLS still keeps the observer from reading or altering content, and the pool replaces the connection. An independent review found
the argument sound for peers that follow the RFCs.

**Test.** `test_observer_of_the_handshake_cannot_join`.
