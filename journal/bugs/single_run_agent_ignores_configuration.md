# agent --once never fetched a first configuration

**Found by:** a check of the recorded limits (K65)

**How it showed:** After its first run, it uploaded and deleted files that the fleet holds for requests.

**Cause:** It opened the control connection only while it had a configuration or an `on_request` rule.

**Fix:** Every run opens it, and uploads only once it has its orders. A state with a configuration waits 1.5 s for them, since a
server asks its peers before it replaces one.

**Rejected, and cost:** A hint in the reply to an upload would need a new message. Each run makes a second handshake, and lasts at
least 1.5 s, or 10 s without a server.

**Test:** `RemoteControlTest.EachSingleRunUploadsOnlyOnceItHasItsOrders`, and
tests/reproductions/recorded/single_run_agent_ignores_configuration.py.
