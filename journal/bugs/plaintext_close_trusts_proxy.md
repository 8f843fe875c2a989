# A plaintext close succeeds on a proxy's acknowledgement (open)

**Found by.** Code review (RT3).

**How it showed.** Reproduced with a TCP listener that ends its direction at once, and whose host then drops all input. The
sender's 1,000 bytes reach only a terminating proxy, and it exits 0.

**Cause.** After fallback, the sender's only evidence is TCP's ACK and the peer's FIN, and a proxy sends its own ACKs.

**Why it stays open.** The sender receives the same packets as from a peer that has every byte. Failing every close after a
fallback would fail every plain TCP peer. `haul pipe --listen` is safe in another way: it sends its FIN only after it has written
everything, and resets otherwise. A library application gets the same by closing only after it has read to the end, or by using
TLS.

**Test.** `test_plaintext_close_needs_the_peer_behind_a_proxy`.

An independent review found the argument sound for peers that follow the RFCs.
