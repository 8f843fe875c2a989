# A plaintext listener dropped an idle Linux peer

**Found by.** Independent test of the clients (`clients/listener_drops_idle_linux_peer.py`).

**How it showed.** The listener exited 75 when a healthy Linux client paused for longer than the timeout.

**Cause.** It expected the opener's keepalives, which Linux does not send by default.

**Fix.** A plaintext listener sends keepalives itself.

**Cost.** One keepalive for each idle subflow, at growing intervals up to 15 s.

**Test.** `test_kernel_interoperation.py::test_listener_keeps_an_idle_kernel_client`. It fails without the fix.
