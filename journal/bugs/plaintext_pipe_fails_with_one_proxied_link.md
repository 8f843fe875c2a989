# A plaintext pipe failed if its faster link had a proxy

**Found by.** Independent test of the clients (`clients/plaintext_pipe_fails_with_one_proxied_link.py`).

**How it showed.** Both ends exited 75 although both links worked.

**Cause.** The opener races a handshake on each link, and resets the losers. The proxy had already completed its own with the
listener, which took that connection for its only client.

**Fix.** `pipe --listen --plaintext` accepts again until a connection delivers a byte or its end. A library `Listener` still
returns such a connection, as a TCP socket does.

**Alternatives and wrong guesses.** Letting the first answer win the race would confine the stream to the proxied link.

**Cost.** A plaintext client that aborts before its first byte fails the listener only
[after its timeout](plaintext_listener_outlives_lost_client.md).

**Test.** `test_pipe.py::test_plaintext_listener_ignores_the_handshake_that_a_proxy_completed`. It fails without the fix.
