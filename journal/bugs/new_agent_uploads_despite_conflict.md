# A new agent uploaded despite a conflict

**Found by:** independent test of fleet control

**How it showed:** It rejected its first configuration, and uploaded the files that this holds.

**Cause:** Only a confirmed configuration suspended the agent.

**Fix:** A new state stays suspended while a configuration is rejected, or has been rolled back only once. `--once` then exits
with the conflict. A running agent that rejects an order goes on as before, since one mistake must not stop a fleet. See
[configuration_order.md](../configuration_order.md).

**Test:** `RemoteControlTest.NewStateUploadsNothingWhileItRejectsItsConfiguration`, and
tests/reproductions/fleet/new_agent_uploads_despite_conflict.py.
