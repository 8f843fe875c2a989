# A plaintext listener waited for ever after losing its client

**Found by.** Independent test of the client fixes (`clients/plaintext_listener_outlives_lost_client.py`).

**How it showed.** The only path failed between the handshake and the first byte. The listener never exited.

**Cause.** The fix for [a proxy's extra connection](plaintext_pipe_fails_with_one_proxied_link.md) ignored every failed connection
without data.

**Fix.** After such a failure, the listener waits for another connection only until `--timeout` after the first one, and then
exits with that error.

**Cost.** At most 1 s more before the exit.

**Test.** `test_pipe.py::test_plaintext_listener_fails_if_its_client_is_lost_before_the_first_byte`.
