# An HTTPS portal ends a running stream

**Found by** an independent test of the clients.

**How it showed.** While the modem changed its address, the portal's `no_application_protocol` alert ended the stream with exit code 1.

**Cause.** That alert, and a certificate of another CA, were permanent errors although nothing authenticates them.

**Fix.** Once a server has welcomed the client, every failure before authentication is temporary. Before that, a wrong port still fails at once. Cost: servers that move to an unknown CA fail a running client after 61 s.

**Test.** `tests/reproductions/clients/https_portal_ends_stream.py`.
