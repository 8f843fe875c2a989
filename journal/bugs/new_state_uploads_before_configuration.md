# A new state uploaded files before its configuration had arrived

**Found by:** the developers (RT22), and an independent test of the agent

**How it showed:** By reading, and agent/min_free_space_deletes_before_orders.py. Files that the fleet holds or ignores were
uploaded, after 10 s offline also deleted, and `min_free_space` did not wait at all.

**Cause:** Only the removal of saved files waited for the first subscription, and only for 10 s.

**Fix:** No file takes an ordinal, and thus sends nothing, until a server has sent its documents and their trial has ended.
The client still connects, and reports an outage. `min_free_space` waits up to 10 s.

A truck that has never been online keeps its free space by its own file. `--once`
without an `on_request` rule had no control connection, which was [fixed later](once_ignores_fleet_configuration.md).

**Cost:** The first upload of a new state starts a few round trips later. At an RTT of 3 s, where the control
connection times out, the first file took 162 s.

**Test:** `RemoteControlTest.NewStateUploadsNothingBeforeItHasItsConfiguration`, `SpaceTest.NewStateWaitsForItsOrders`.

**The timeout.** At first, uploads started after 120 s (40 s with `--once`) in which only the upload connection worked, so that one unparsable
order could not stop them for good. That order ended the control connection. A request list that cannot be parsed is now logged and ignored, and the timeout is gone: after 120 s
the agent logs the cause, and `--once` exits with 75. Fetching the orders over the upload connection was rejected: both use the same servers, port and credentials.
A new state on a link that never answers a SYN within 8 s now uploads nothing. Tests: `NewStateUploadsNothingWhileOnlyTheControlConnectionFails`,
`SingleRunUploadsDespiteAMalformedRequestList`.
