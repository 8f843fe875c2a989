# A log without a capture stays partial after space has returned (open)

**Found by** `haul stress cluster --seed 713052` at 1afcb3bd, and also before that commit's fixes: "agent-2 has lost offset=0 of instance 4, which it could read from 3.246549 s for 0.265 s".

**Trace.** The log got its 1,327 bytes while the spool was full, so the agent uploaded it without a capture. Space returned at 3.247 s, and the log was truncated 0.334 s later. The agent never completed a version of that size.
The servers exported a partial version of that truck and name with 1,327 of 1,327 bytes, so the bytes were very probably committed. The archive lost that object at 8 s, as an injected fault.
`LogChecker` counts only complete versions.

**Not established.** That the partial version is this log's: only the truck, name and size were compared. Why no capture began within 250 ms of the space's return. If the agent only checks the space
less often, then without a link it would lose such bytes, against the promise for followed logs.

**Test.** None.
