# An obsolete copy delayed the one that the receiver awaited

**Found by.** `haul stress transport --seed 81034231` (RT14).

**Cause.** A subflow took an overdue copy only while it had no unsent segment. An unsent segment outside the blocking range waits for every
retransmission, so on a link of 60 kbit/s the blocking copy left 1.7 s late.

**Fix.** Only an unsent copy in the blocking range defers the next one.
It is too rare to change the [rate on new seeds](pause_attempts_without_gain.md).

**Cost.** Not measured alone; with the three other fixes of that entry, the roads' median and p90 were unchanged. A subflow in recovery can hold several unsent
copies; [a later fix](copies_of_delivered_data.md) discards those that become obsolete.

**Test.** `RandomRunTest.AnObsoleteCopyDoesNotDelayTheBlockingOne`.
