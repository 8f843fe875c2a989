# A plaintext sender succeeded against a TLS listener

**Found by.** Independent test of the clients (`clients/plaintext_pipe_to_tls_peer_succeeds.py`).

**How it showed.** `pipe --plaintext` exited 0 against a TLS listener, which output nothing. `haul serve` behaved like the
listener.

**Cause.** After a failed handshake the receiver closed with a FIN, so that its alert would be delivered. An ACK of every byte and
a FIN are all that a plaintext sender can know of success.

**Fix.** The receiver resets the connection unless the peer has shown that it speaks TLS: the handshake completed, or failed over
a certificate or the application protocol. Only those alerts tell a client something that it acts on.

**Alternatives and wrong guesses.** Resetting after every failure would lose the certificate alert behind a proxy. Resetting only
when nothing was written is not enough, since OpenSSL answers some garbage with an alert.

**Cost.** A TLS client whose ClientHello was rewritten sees a reset in place of an alert. It treats both as a failed path. A
sender still succeeds against a 0.2.0 receiver.

**Test.** `test_pipe.py::test_plaintext_client_fails_against_a_tls_peer`, for both receivers. It fails without the fix.
