# A new state uploaded files before its configuration had arrived

**Found by:** the developers (RT22), and an independent test of the agent

**How it showed:** By reading, and agent/min_free_space_deletes_before_orders.py. Files that the fleet holds or ignores were
uploaded, after 10 s offline also deleted, and `min_free_space` did not wait at all.

**Cause:** Only the removal of saved files waited for the first subscription, and only for 10 s.

**Fix:** No file takes an ordinal, and thus sends nothing, until a server has sent its documents and their trial has ended.
The client still connects, and reports an outage. `min_free_space` waits up to 10 s.

**Rejected and remaining:** So that uploads cannot stop for good, they start after 120 s in which an upload connection works
and the control connection does not. A truck that has never been online keeps its free space by its own file. `--once`
without an `on_request` rule had no control connection, which was [fixed later](once_ignores_fleet_configuration.md).

**Cost:** The first upload of a new state starts a few round trips later. At an RTT of 3 s, where the control
connection times out, the first file took 162 s.

**Test:** `RemoteControlTest.NewStateUploadsNothingBeforeItHasItsConfiguration`, `SpaceTest.NewStateWaitsForItsOrders`.

Removing the 120 s was examined again and not done: an agent that cannot parse one order would then never upload, and its spool
would overflow. A fix has to fetch the orders over the upload connection.
