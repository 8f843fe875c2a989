# A log got no capture for 500 ms after space had returned

**Found by** `haul stress cluster --seed 713052` at 1afcb3bd: "agent-2 has lost offset=0 of instance 4, which it could read from 3.246549 s for 0.265 s".

**How it showed.** The log got its 1,327 bytes while the spool was full, so the agent uploaded it without a capture. Space returned at 3.247 s, and the log was truncated 0.334 s later.
Its bytes stayed a partial version. Without a link they would have been lost, against the 250 ms of the promise for followed logs.

**Cause.** No event announces free space. The agent looked for it only when it read the log: after a write, or at its poll every 500 ms, here at 3.154 and 3.654 s.

**Fix.** A log with uncaptured bytes is read every 200 ms. Those reads are no polls, so the backoff after a failed write stays at 30 s.

**Test.** `SpaceTest.LogIsCapturedWithin250MillisecondsOfTheReturnOfSpace` fails without the fix. The seed passes too, which shows less, since the further reads change its schedule.
